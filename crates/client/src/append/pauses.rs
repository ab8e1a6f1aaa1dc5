//! What a sender awaits for each container that is failing: the time for its next probe, or news that it has moved.

use std::collections::BTreeMap;

use anabranch_model::ContainerId;
use futures::future::{AbortHandle, Abortable, BoxFuture, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use crate::transport::Resume;

#[derive(Default)]
pub struct Pauses<'a> {
    /// It is made when first needed, since a terminal's sender lives for only one write.
    running: Option<FuturesUnordered<Abortable<Pause<'a>>>>,
    latest: BTreeMap<ContainerId, AbortHandle>,
}

type Pause<'a> = BoxFuture<'a, (ContainerId, Resume)>;

impl<'a> Pauses<'a> {
    /// Takes the place of whatever was awaited for the container before.
    pub fn set(&mut self, container: ContainerId, pause: impl Future<Output = Resume> + Send + 'a) {
        let (pause, handle) = abortable(pause.map(move |why| (container, why)).boxed());
        self.latest.insert(container, handle).inspect(AbortHandle::abort);
        self.running.get_or_insert_default().push(pause);
    }

    pub fn containers(&self) -> impl Iterator<Item = ContainerId> {
        self.latest.keys().copied()
    }

    /// `None` at once if nothing is awaited.
    pub async fn next(&mut self) -> Option<(ContainerId, Resume)> {
        loop {
            if let Ok((container, why)) = self.running.as_mut()?.next().await? {
                self.latest.remove(&container);
                return Some((container, why));
            }
        }
    }
}
