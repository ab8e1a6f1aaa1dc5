//! For operators: lifts what a restore has locked, for the whole cluster.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_model::{Error, Result, StreamId, TokenId, WriterName};
use anabranch_wire::calls::events::WriterNames;
use anabranch_wire::calls::tokens::ResumeTokens;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};

use crate::Client;
use crate::append::unlock;

const CONCURRENT_STREAMS: usize = 16;

impl Client {
    /// Lets a token that a restore has suspended be used again. Do that only if it was not revoked after the backup.
    pub async fn resume_token(&self, id: TokenId) -> Result<()> {
        self.hosts.ask(&ResumeTokens { id: Some(id) }).await
    }

    /// The same for every token. Those that are revoked stay so.
    pub async fn resume_all_tokens(&self) -> Result<()> {
        self.hosts.ask(&ResumeTokens { id: None }).await
    }

    /// As [`Stream::unlock_all_writers`](crate::Stream::unlock_all_writers), in every stream that this client sees.
    pub async fn unlock_all_writers(&self) -> Result<()> {
        self.unlock_writers(&BTreeMap::new()).await
    }

    /// For a restore: the same, but in each stream of `only` just for those stored names.
    #[doc(hidden)]
    pub async fn unlock_writers(&self, only: &BTreeMap<StreamId, BTreeSet<WriterName>>) -> Result<()> {
        let names = self.streams().await?.into_iter().map(|it| it.name);
        let unlockings = names.filter(|it| it.as_changelog().is_none()).map(|name| async move {
            let unlock_some = async {
                let stream = self.stream(name.as_str()).await?;
                let Some(names) = only.get(&stream.id()) else { return stream.unlock_all_writers().await };
                let each =
                    names.iter().map(|&it| unlock(&stream.0.map_cache, WriterNames::Stored(it)).map_ok(drop));
                stream::iter(Vec::from_iter(each)).buffer_unordered(CONCURRENT_STREAMS).try_collect().await
            };
            match unlock_some.await {
                // A deleted stream has no names.
                Err(Error::UnknownStream(_) | Error::NotFound(_)) => Ok(()),
                unlocked => unlocked.map_err(Error::in_doubt),
            }
        });
        stream::iter(Vec::from_iter(unlockings)).buffer_unordered(CONCURRENT_STREAMS).try_collect().await
    }
}
