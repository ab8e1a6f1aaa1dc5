//! Asks a name's containers about numbers that are too old to have been in their answers to a fence.
//!
//! A container never loses a number, so one that is found stays used. One that is not found was unused when the
//! asker's term began, and stays so for as long as that term lasts. In a later term it is looked up again, but only among
//! the pages that have been written since. Otherwise slow storage would cost the asker every term before it could use it.

use std::collections::BTreeMap;

use anabranch_model::{ContainerId, Error, Offset, Result, Sequence};
use anabranch_wire::calls::events::{FindOldNumbers, FoundNumbers};
use futures::future::try_join_all;

use super::Named;
use super::registration::Place;
use crate::transport::{Need, Wait, retry_query};

pub struct Lookup {
    /// The number of the asker's term.
    pub term: u64,
    /// They rise.
    pub numbers: Vec<Sequence>,
    /// The containers that may have any of them, each with how far its pages have been searched for all of them.
    pub places: Vec<(Place, Offset)>,
}

/// In which term a lookup was made, and how far each container's pages then went.
pub struct Searched {
    pub term: u64,
    pub pages: BTreeMap<ContainerId, Offset>,
}

pub struct LookedUp {
    /// In order, each with whether it is used.
    pub numbers: Vec<(Sequence, bool)>,
    pub searched: Searched,
}

impl Named {
    /// Waits for as long as it takes.
    pub(super) async fn look_up(&self, Lookup { term, numbers, places }: Lookup) -> Result<LookedUp> {
        let (hosts, numbers) = (self.name.hosts(), &numbers);
        hosts.env.count("named_writer_looked_up");
        let ask = |&(place @ (container, _), since)| {
            retry_query(hosts.retries(Some(container)), None, move || self.find_in(place, numbers, since))
        };
        let answers = try_join_all(places.iter().map(ask).collect::<Vec<_>>()).await?;
        let with_use = |(index, &number): (usize, _)| (number, answers.iter().any(|found| found.used[index]));
        let pages =
            places.iter().zip(&answers).map(|(((container, _), _), found)| (*container, found.searched));
        let searched = Searched { term, pages: pages.collect() };
        Ok(LookedUp { numbers: numbers.iter().enumerate().map(with_use).collect(), searched })
    }

    async fn find_in(&self, place: Place, numbers: &[Sequence], since: Offset) -> Result<FoundNumbers> {
        let (hosts, name, generation) = (self.name.hosts(), self.name.name, self.generation);
        let (container, anchor) = place;
        let route = hosts.route(Need::Relay(container))?;
        let (no_relay, numbers) = (route.direct, numbers.to_vec());
        let request = FindOldNumbers { no_relay, container, anchor, name, generation, numbers, since };
        let found =
            hosts.await_reply(&route, Wait::Suspicious, route.peer.call_while_wanted(&request)).await?;
        let incomplete = || Error::Unavailable("a reply was incomplete".into());
        (found.used.len() == request.numbers.len()).then_some(found).ok_or_else(incomplete)
    }
}
