//! Rewrites named writers' pages of old numbers, one name at a time, so that lookups stay short and garbage can be dropped.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_container_state::{Record, SortStep, State};
use anabranch_ledger::SpaceClass;
use anabranch_model::{Error, Result, StreamId, WriterName, codec};

use super::core::Core;
use super::{Container, Origin};
use crate::tuning::{POLL_INTERVAL, SORTED_PAGES_IN_FLIGHT};

type Key = (StreamId, WriterName);

pub(super) async fn sort_pages(container: Arc<Container>) {
    let Container { env, settings, .. } = &*container;
    // A sort that fails leaves garbage, which its own name keeps. So the pause before the next doubles without a limit.
    let mut failed = BTreeMap::<Key, (Instant, Duration)>::new();
    loop {
        let mut names = container.inspect(State::names_to_sort);
        failed.retain(|key, _| names.contains(key));
        names.retain(|key| failed.get(key).is_none_or(|(at, pause)| env.now() >= *at + *pause));
        if names.is_empty() {
            env.sleep(settings.collect_interval).await;
        }
        for key in names {
            let last = failed.remove(&key);
            if let Err(error) = container.sort_pages_of(key).await {
                tracing::warn!(container = %container.id, stream = %key.0, %error, "cannot rewrite a named writer's old numbers yet");
                failed
                    .insert(key, (env.now(), last.map_or(settings.collect_interval, |(_, pause)| 2 * pause)));
            }
        }
    }
}

impl Container {
    async fn sort_pages_of(self: &Arc<Self>, key @ (stream, name): Key) -> Result<()> {
        let holder_in = |core: &Core| core.state().marks().named.holder(key);
        let plan = |core: &mut Core| Ok(core.state().plan_sort(key).zip(holder_in(core)));
        // Only what is durable can be read.
        let Some((mut sort, holder @ (client, _))) = self.durably(SpaceClass::Data, plan).await? else {
            return Ok(());
        };
        let require_same =
            |core: &Core| (holder_in(core) == Some(holder)).then_some(()).ok_or(Error::WriterForgotten);
        let mut written = 0;
        let pages = loop {
            match sort.next_step() {
                SortStep::Read(range) => {
                    self.bulk_scheduler.wait_to_read(client, stream, range.end - range.start).await;
                    sort.take(self.number_page(Origin::NumberPages(stream, client), range).await?);
                }
                SortStep::Write(page) => {
                    let body = codec::encode(&page);
                    let write = || {
                        let mut core = self.serving()?;
                        require_same(&core)?;
                        let start = core.state().number_pages(stream)?.length;
                        Ok::<_, Error>(
                            core.propose_if_room(Record::SortedPage { stream }, &body).then_some(start),
                        )
                    };
                    let start = loop {
                        match write()? {
                            Some(start) => break start,
                            None => self.env.sleep(POLL_INTERVAL).await,
                        }
                    };
                    self.work.notify_one();
                    sort.note_written(&page, start, body.len() as u32);
                    written += 1;
                    if written % SORTED_PAGES_IN_FLIGHT == 0 {
                        self.durably(SpaceClass::Data, |_| Ok(())).await?;
                    }
                }
                SortStep::Finish(pages) => break pages,
            }
        };
        let finish = |core: &mut Core| {
            require_same(core)
                .map(|()| core.propose(Record::PagesSorted { stream, name, pages }, SpaceClass::Data))
        };
        self.durably(SpaceClass::Data, finish).await?;
        self.env.count("number_pages_sorted");
        Ok(())
    }
}
