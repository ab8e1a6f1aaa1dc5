//! A container's side of opening, fencing, flushing, forgetting and unlocking named writers, and of writers that come back after a long time.

use std::ops::Range;
use std::sync::Arc;

use anabranch_container_state::{NumberPage, Record};
use anabranch_ledger::SpaceClass;
use anabranch_model::{Error, Offset, Resource, Result, Segment, SegmentId, codec};
use anabranch_registry::records::Salvage;
use anabranch_wire::calls::events::{
    ChainEnd, ChangeWriter, CloseShadows, ClosedShadows, FindOldNumbers, FoundNumbers, GetFinalMarks,
    GetMarks, Mark, Outcome, Registration, UnlockWriters, WriterChange, WriterNames, Written, chained_shadow,
};

use super::core::Core;
use super::{Container, Origin};

impl Container {
    pub async fn marks(
        &self,
        GetMarks { name, segments, meant, .. }: &GetMarks,
    ) -> Result<(Registration, Vec<Mark>)> {
        let first =
            segments.first().ok_or_else(|| Error::Invalid("marks are asked for in no segment".into()))?;
        self.for_client(|core| {
            let key @ (stream, name) = (core.state().segment(*first)?.stream, *name);
            if core.state().marks().named.validate_opening(key, *meant)? {
                core.propose(Record::LockedWriterOpened { stream, name }, SpaceClass::Data);
            }
            let (state, named) = (core.state(), &core.state().marks().named);
            let mark = |&id| {
                Ok(Mark {
                    sequence: named.mark(key, id),
                    sealed: state.segment(id)?.is_sealed(),
                    stored: false,
                    counter: None,
                })
            };
            Ok((state.registration(key), segments.iter().map(mark).collect::<Result<_>>()?))
        })
        .await
    }

    pub async fn seals(&self, segments: &[SegmentId]) -> Result<Vec<Option<Vec<Segment>>>> {
        if segments.is_empty() || !segments.is_sorted_by(|a, b| a < b) {
            return Err(Error::Invalid("seals are asked for in no segment, or out of order".into()));
        }
        self.for_client(|core| {
            segments.iter().map(|&id| Ok(core.state().segment(id)?.successors.clone())).collect()
        })
        .await
    }

    pub async fn chain_end(&self, segment: SegmentId, chain: u16) -> Result<ChainEnd> {
        self.for_client(|core| core.state().chain_end(segment, chain)).await
    }

    pub async fn close_shadows(&self, request: &CloseShadows) -> Result<ClosedShadows> {
        let &CloseShadows { txn, ref segments, .. } = request;
        self.for_client(|core| {
            if let Some(record) = core.state().admit_close(txn, segments)? {
                core.propose(record, SpaceClass::Data);
            }
            let closed = |&segment: &SegmentId| {
                let mut shadow = core.state().closed_shadow(txn, segment)?;
                let keys = core.state().segment(segment).ok()?.range;
                shadow.voucher = core.vouch(chained_shadow(txn, segment), keys, shadow.length);
                Some(shadow)
            };
            Ok(ClosedShadows {
                shadows: segments.iter().map(closed).collect(),
                obeyed: core.state().obeyed(),
            })
        })
        .await
    }

    pub async fn final_marks(&self, request: &GetFinalMarks) -> Result<Written> {
        let (caller, stamp) = (request.caller, self.env.wall_clock());
        self.for_client(|core| {
            let state = core.state();
            let stream = state.segment(request.anchor)?.stream;
            let outcomes = request.appends.iter().map(|(segment, append)| {
                state.final_mark(stream, *segment, caller, append).unwrap_or_else(Outcome::Failed)
            });
            let later = state.marks().anonymous.fresh_stamp(caller).filter(|fresh| *fresh > stamp);
            Ok(Written {
                outcomes: outcomes.collect(),
                stamp,
                later_stamps: Vec::from_iter(later.map(|it| (0, it))),
            })
        })
        .await
    }

    pub async fn find_old_numbers(self: &Arc<Self>, request: &FindOldNumbers) -> Result<FoundNumbers> {
        loop {
            match self.search_pages(request).await {
                // The pages have been rewritten, or the name has been forgotten.
                Err(Error::Truncated { .. }) => self.env.count("lookup_begun_again"),
                found => return found,
            }
        }
    }

    async fn search_pages(self: &Arc<Self>, request: &FindOldNumbers) -> Result<FoundNumbers> {
        let &FindOldNumbers { anchor, name, generation, ref numbers, since, .. } = request;
        let begin = self.for_client(|core| {
            let (state, stream) = (core.state(), core.state().segment(anchor)?.stream);
            let (client, search) = state.marks().named.search((stream, name), generation, numbers, since)?;
            Ok((stream, client, search, state.number_pages(stream).map_or(Offset(0), |pages| pages.length)))
        });
        let (stream, client, mut search, searched) = begin.await?;
        while let Some(range) = search.next_page() {
            let bytes = range.end - range.start + numbers.len() as u64;
            self.bulk_scheduler.wait_to_read(client, stream, bytes).await;
            search.take(self.number_page(Origin::NumberPages(stream, client), range).await?);
        }
        Ok(FoundNumbers { used: search.used, searched })
    }

    pub(super) async fn number_page(
        self: &Arc<Self>,
        origin: Origin,
        mut range: Range<Offset>,
    ) -> Result<NumberPage> {
        self.env.count("number_page_read");
        let mut encoded = Vec::new();
        // A read stops short at damage, which the next one then reports.
        while !range.is_empty() {
            let chunks = self.read(origin, range.clone(), range.end).await?;
            assert!(!chunks.is_empty(), "a page lies within its segment");
            for chunk in chunks {
                encoded.extend_from_slice(&chunk.bytes);
                range.start += chunk.bytes.len() as u64;
            }
        }
        codec::decode(&encoded)
    }

    pub async fn change_writer(&self, request: &ChangeWriter) -> Result<Registration> {
        let &ChangeWriter { client, segment, name, mut change, begins_use, force, .. } = request;
        self.for_client(|core| {
            let stream = core.state().segment(segment)?.stream;
            // Since the client chose one, a backup may have been told that all below the next have been issued.
            if let (WriterChange::Register { generation, .. }, true) = (&mut change, begins_use) {
                *generation = core.state().marks().named.next_generation();
            }
            if !force {
                core.state().marks().named.require_replay_begun((stream, name), change)?;
            }
            let limit = core.limits().of(client, Resource::NamedWriters);
            if core.state().marks().named.validate(client, (stream, name), change, limit)? {
                core.propose(Record::ChangeWriter { client, stream, name, change }, SpaceClass::Data);
            }
            let named = &core.state().marks().named;
            let counter = match change {
                WriterChange::Fence { term, .. } => named.counter((stream, name), term.opening),
                _ => None,
            };
            Ok(Registration { counter, ..core.state().registration((stream, name)) })
        })
        .await
    }

    pub async fn unlock_writers(&self, request: &UnlockWriters) -> Result<bool> {
        let name = match request.names {
            WriterNames::Own(name) | WriterNames::Stored(name) => Some(name),
            WriterNames::All => None,
        };
        self.for_client(|core| {
            let stream = core.state().segment(request.segment)?.stream;
            if core.state().marks().named.locks().among(stream, name).next().is_some() {
                core.propose(Record::UnlockWriters { stream, name }, SpaceClass::Data);
            }
            Ok(name.is_some_and(|name| core.state().marks().named.holder((stream, name)).is_some()))
        })
        .await
    }

    /// A client can make any number of these calls, so they keep out of the log's reserve, as its appends do.
    /// A refusal waits for the log too, since an owner that has been replaced may not know that room has been made.
    async fn for_client<T>(&self, act: impl FnOnce(&mut Core) -> Result<T>) -> Result<T> {
        if self.is_read_only {
            return Err(Salvage::refusal());
        }
        self.durably(SpaceClass::Data, |core| core.require_room_for_data().map(|()| act(core))).await?
    }
}
