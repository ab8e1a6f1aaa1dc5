//! Saves a secure cluster's tokens and quotas. Events never wait long for those: without the registry, the hosts' copies serve.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Instant;

use anabranch_client::Client;
use anabranch_model::{Checksum, Result};
use anabranch_registry::{MergedAccess, Tokens};
use anabranch_wire::calls::backup::{Access, AccessRecords, GetAccess, GetKnownAccess};
use bytes::Bytes;

use crate::contents::Attachment;
use crate::index::Backup;
use crate::migration::encode;
use crate::target::Target;
use crate::tuning::{ACCESS_REFRESH, ACCESS_TIMEOUT};

/// The key of an empty record, which says that the others came from the hosts' memory.
const UNCONFIRMED: &str = "unconfirmed";

#[derive(Default)]
pub struct SavedAccess {
    /// With the checksum of its contents.
    saved: Option<(Attachment, Checksum)>,
    /// The digest that came with those from the registry, and when it was asked.
    confirmed: Option<(Checksum, Instant)>,
    /// What hosts have said since the registry last answered.
    from_hosts: MergedAccess,
    is_lost: bool,
}

impl SavedAccess {
    /// For a secure cluster whose tokens and quotas have gone with its registry.
    pub fn lost() -> Self {
        Self { is_lost: true, ..Self::default() }
    }

    /// `None` if the cluster is not secure.
    pub fn attachment(&self) -> Option<Attachment> {
        self.saved.map(|(attachment, _)| attachment)
    }

    /// Has the next refresh write another, if this is its attachment.
    pub fn do_without(&mut self, attachment: Attachment) -> bool {
        self.saved.take_if(|it| it.0 == attachment).is_some()
    }

    pub async fn refresh(
        &mut self,
        client: &Client,
        target: &Target,
        name: impl FnOnce() -> Attachment,
    ) -> Result<()> {
        if self.is_lost {
            return self.save(target, &AccessRecords::new(), name).await;
        }
        let now = target.env.now();
        let known = self.saved.and(self.confirmed).filter(|(_, at)| now < *at + ACCESS_REFRESH);
        let request = GetAccess { known: known.map(|(digest, _)| digest) };
        let mut from_registry = pin!(client.query(&request));
        let early = target.env.timeout(ACCESS_TIMEOUT, &mut from_registry).await;
        let is_settled =
            early.as_ref().is_some_and(|it| it.as_ref().err().is_none_or(|error| error.is_refusal()));
        if !is_settled && let Some(records) = self.ask_hosts(client).await? {
            self.confirmed = None;
            return self.save(target, &records, name).await;
        }
        let access = match early {
            Some(access) => access?,
            None => from_registry.await?,
        };
        if let Access::Records { digest, records } = access {
            self.save(target, &records, name).await?;
            (self.confirmed, self.from_hosts) = (Some((digest, now)), MergedAccess::default());
        }
        Ok(())
    }

    /// `None` if none can answer.
    async fn ask_hosts(&mut self, client: &Client) -> Result<Option<AccessRecords>> {
        let request = GetKnownAccess { known: self.from_hosts.digests.clone() };
        let answers = Vec::from_iter(client.query_each_host(&request).await.into_iter().flatten());
        if answers.is_empty() {
            return Ok(None);
        }
        if request.known.is_empty() {
            tracing::warn!(
                "the registry does not answer, so tokens and quotas are saved as the hosts last heard of them"
            );
        }
        answers.into_iter().flatten().try_for_each(|copy| self.from_hosts.add(copy))?;
        Ok(Some([self.from_hosts.records(), vec![(UNCONFIRMED.into(), Bytes::new())]].concat()))
    }

    async fn save(
        &mut self,
        target: &Target,
        records: &AccessRecords,
        name: impl FnOnce() -> Attachment,
    ) -> Result<()> {
        let contents = encode(&target.env, records)?;
        let checksum = Checksum::of(&contents);
        if self.saved.is_none_or(|(_, saved)| saved != checksum) {
            let attachment = name();
            target.write_file(&attachment.to_string(), contents).await?;
            self.saved = Some((attachment, checksum));
        }
        Ok(())
    }
}

/// The records that a restore puts into its registry: those `saved` by its backup, with the revocations of later ones.
pub async fn to_import(target: &Target, backup: &Backup, mut saved: AccessRecords) -> Result<AccessRecords> {
    if !is_confirmed(&mut saved) {
        tracing::warn!(
            "this backup was taken without the registry, so it may lack the last changes to tokens and quotas; check \
             them with `anabranch token list` and `anabranch client quota`"
        );
    }
    let mut tried = BTreeSet::new();
    // A standby may replace its newest backups meanwhile.
    while let Some(name) =
        target.contents().await?.backups().rfind(|it| *it > backup.name && !tried.contains(it))
    {
        tried.insert(name);
        let read = async {
            let Some(later) = Backup::read(target, name).await? else { return Ok(None) };
            later.read_access(target).await
        };
        match read.await {
            Ok(Some(mut later)) => {
                let is_whole = is_confirmed(&mut later);
                return Tokens::with_revocations(&target.env, saved, later, is_whole);
            }
            Ok(None) => {}
            Err(error) if error.is_refusal() => {
                tracing::warn!(%error, "a later backup cannot be read, so tokens that only it has as revoked work again")
            }
            Err(error) => return Err(error),
        }
    }
    Ok(saved)
}

/// It takes the mark off.
fn is_confirmed(records: &mut AccessRecords) -> bool {
    records.pop_if(|(key, _)| key == UNCONFIRMED).is_none()
}
