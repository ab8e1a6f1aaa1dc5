//! The one record that stores events. Where they go and where their bytes lie are independent of each other.

use anabranch_ledger::BodyPlace;
use anabranch_model::{ClientId, KeyRange, Offset, SegmentId, ShadowId, Timestamp, TxnId};
use anabranch_wire::calls::events::{PieceId, chained_shadow};
use serde::{Deserialize, Serialize};

use super::run::{Extent, ObjectNumber, Run, RunId};
use super::time_index::UNKNOWN;
use super::writers::MarkUpdate;
use super::{Record, SegmentState, State};

#[derive(Serialize, Deserialize)]
pub enum Target {
    /// For a writer's events.
    Segment {
        segment: SegmentId,
        mark: MarkUpdate,
    },
    Shadow {
        shadow: ShadowId,
        client: ClientId,
    },
    /// For the first events of a detour. Its later ones go to it as to any shadow.
    Detour {
        shadow: ShadowId,
        client: ClientId,
        keys: KeyRange,
    },
    /// For a pulled piece's next events, perhaps none, which bring it to this offset of its shadow.
    Piece {
        piece: PieceId,
        through: Offset,
    },
    Chain {
        segment: SegmentId,
        chain: u16,
        link: u64,
    },
    ShadowChain {
        txn: TxnId,
        segment: SegmentId,
        client: ClientId,
        chain: u16,
        link: u64,
    },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Data {
    /// The events are the record's body.
    InLog,
    /// They are in an object that has been recorded already.
    InObject(Extent<ObjectNumber>),
}

impl Target {
    pub fn in_log(self) -> Record {
        Record::Store { target: self, data: Data::InLog, latest: UNKNOWN }
    }

    pub fn in_object(self, extent: Extent<ObjectNumber>) -> Record {
        Record::Store { target: self, data: Data::InObject(extent), latest: UNKNOWN }
    }
}

impl State {
    pub(super) fn store(&mut self, target: Target, data: Data, body: BodyPlace, latest: Timestamp) {
        match target {
            Target::Segment { segment: id, mark } => {
                let &mut SegmentState { stream, range, length, .. } =
                    self.store_in_segment(id, data, body, latest);
                self.marks.update(stream, id, range, &mark);
                self.feeds.record(|| mark.describe(stream, id, length));
            }
            Target::Chain { segment, chain, link } => {
                self.store_in_segment(segment, data, body, latest).links.insert(chain, link);
            }
            Target::ShadowChain { txn, segment, client, chain, link } => {
                self.shadow_chains.entry((txn, segment)).or_default().links.insert(chain, link);
                self.store(
                    Target::Shadow { shadow: chained_shadow(txn, segment), client },
                    data,
                    body,
                    latest,
                );
            }
            Target::Shadow { shadow, client } => {
                let run = self.grow_shadow(shadow, client);
                self.store_in_run(run, data, body, latest);
            }
            Target::Detour { shadow, client, keys } => {
                self.detour_keys.insert(shadow.into(), keys);
                self.store(Target::Shadow { shadow, client }, data, body, latest);
            }
            Target::Piece { piece, through } => self.store_pulled(piece, through, data, body, latest),
        }
    }

    fn store_in_segment(
        &mut self,
        id: SegmentId,
        data: Data,
        body: BodyPlace,
        latest: Timestamp,
    ) -> &mut SegmentState {
        let segment = self.segments.get_mut(&id).expect("an append was judged");
        match data {
            Data::InLog => {
                segment.append(body, &mut self.runs);
                self.shelves.note_logged(segment.stream, body, false);
            }
            Data::InObject(extent) => segment.append_tiered(extent, &mut self.runs),
        }
        segment.times.add(latest, segment.kept());
        segment
    }

    pub(super) fn store_in_run(&mut self, run: RunId, data: Data, body: BodyPlace, latest: Timestamp) {
        match data {
            Data::InLog if body.bytes == 0 => {}
            Data::InLog => {
                let &Run { stream, length, .. } = self.runs.get(run);
                self.runs.append(run, body);
                self.shelves.note_logged(stream, body, length == 0);
            }
            Data::InObject(extent) => self.runs.append_tiered(run, extent),
        }
        self.runs.note_time(run, latest);
    }
}
