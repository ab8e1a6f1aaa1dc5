//! Asks a name's containers about numbers that are too old to have been in their answers to a fence.
//!
//! A container never loses a number, so one that is found stays used. One that is not found was unused when the
//! asker's term began, and stays so for as long as that term lasts.

use anabranch_model::{Error, Result, Sequence};
use anabranch_wire::calls::events::FindOldNumbers;
use futures::future::try_join_all;

use super::Named;
use super::registration::Place;
use crate::hosts::{Need, Wait, retry_query};

pub struct Lookup {
    /// The number of the asker's term.
    pub term: u64,
    /// They rise.
    pub numbers: Vec<Sequence>,
    /// The containers that may have any of them, each with the highest that it may have.
    pub places: Vec<(Place, Sequence)>,
}

impl Named {
    /// Waits for as long as it takes. Tells for each number whether it is used.
    pub(super) async fn look_up(&self, lookup: Lookup) -> Result<(Lookup, Vec<bool>)> {
        let (env, numbers) = (&self.name.hosts().env, &lookup.numbers);
        env.count("named_writer_looked_up");
        let asks = lookup.places.iter().map(|&(place, highest)| {
            let numbers = &numbers[..numbers.partition_point(|number| *number <= highest)];
            retry_query(env, None, move || self.find_in(place, numbers))
        });
        let answers = try_join_all(asks.collect::<Vec<_>>()).await?;
        let is_used = |place| answers.iter().any(|used| used.get(place) == Some(&true));
        let used = (0..numbers.len()).map(is_used).collect();
        Ok((lookup, used))
    }

    async fn find_in(&self, (container, anchor): Place, numbers: &[Sequence]) -> Result<Vec<bool>> {
        let (hosts, name, generation) = (self.name.hosts(), self.name.name, self.generation);
        let route = hosts.route(Need::Relay(container))?;
        let (relayed, numbers) = (route.direct, numbers.to_vec());
        let request = FindOldNumbers { relayed, container, anchor, name, generation, numbers };
        let used = hosts.attend(&route, Wait::Suspicious, route.peer.call(&request)).await?;
        let incomplete = || Error::Unavailable("a reply was incomplete".into());
        (used.len() == request.numbers.len()).then_some(used).ok_or_else(incomplete)
    }
}
