//! What a container's log describes: segments, shadows, marks, and where their bytes lie. No I/O happens here.
//!
//! Whether an append may be stored is judged before it becomes a record (`append`). A record cannot be refused.

mod append;
mod archive;
mod marks;
mod orders;
mod run;
mod segment;
mod shelf;
mod tiering;

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use anabranch_ledger::{BodyPlace, Machine};
use anabranch_model::{
    Error, Offset, OrderNumber, Result, SegmentId, ShadowId, StreamId, Timestamp, WriterId,
};
use anabranch_wire::calls::orders::{OpenTransactions, Order};
use serde::{Deserialize, Serialize};

pub(crate) use self::append::Verdict;
pub(crate) use self::archive::{Archived, Holder, Page, PageRef, locate_in};
use self::marks::{MarkUpdate, Marks};
use self::run::{Extent, RunId, Runs};
pub(crate) use self::run::{Located, ObjectNumber, Whereabouts};
pub(crate) use self::segment::SegmentState;
pub(crate) use self::shelf::Shelf;
pub(crate) use self::tiering::{Plan, Tiered};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct State {
    segments: BTreeMap<SegmentId, SegmentState>,
    /// Segments are created in order, so a lower id that is not here has been deleted.
    newest_segment: Option<SegmentId>,
    /// Each shadow or carried piece, by the segment that it lies beside.
    shadows: BTreeMap<(ShadowId, SegmentId), Shadow>,
    open_transactions: Arc<OpenTransactions>,
    runs: Runs,
    shelves: BTreeMap<StreamId, Shelf>,
    marks: Marks,
    /// Every order up to this one has been carried out.
    obeyed: OrderNumber,
    /// Orders' results, until the controller has logged them.
    lengths: VecDeque<(OrderNumber, SegmentId, Offset)>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Shadow {
    run: RunId,
    /// How much of the original shadow is accounted for. For the original, that is its length.
    mark: Offset,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Record {
    /// The body is a writer's events.
    Append {
        segment: SegmentId,
        mark: MarkUpdate,
    },
    /// The body is events for a shadow or a carried piece.
    Shadow {
        segment: SegmentId,
        shadow: ShadowId,
        mark: Offset,
    },
    /// Events for a shadow that are in an object already.
    Bypassed {
        shadow: ShadowId,
        extent: Extent<ObjectNumber>,
    },
    /// The next order.
    Order(Order),
    /// The controller has logged the results up to this order.
    Logged(OrderNumber),
    Tiered(Tiered),
    /// Drops the marks of anonymous writers whose newest stamp is older than this.
    Expire(Timestamp),
    Forget {
        stream: StreamId,
        writer: WriterId,
    },
}

impl Machine for State {
    const VERSION: u8 = 1;
    type Record = Record;

    fn apply(&mut self, record: Record, body: BodyPlace) {
        match record {
            Record::Append { segment, mark } => self.append(segment, &mark, body),
            Record::Shadow { segment, shadow, mark } => self.append_to_shadow(segment, shadow, mark, body),
            Record::Bypassed { shadow, extent } => self.append_bypassed(shadow, extent, body.lsn),
            Record::Order(order) => self.obey(order),
            Record::Logged(logged) => self.lengths.retain(|(order, ..)| *order > logged),
            Record::Tiered(tiered) => self.note_tiered(&tiered),
            Record::Expire(before) => self.marks.expire(before),
            Record::Forget { stream, writer } => self.marks.forget(stream, writer),
        }
    }
}

impl State {
    pub fn segment(&self, id: SegmentId) -> Result<&SegmentState> {
        self.segments.get(&id).ok_or_else(|| match Some(id) > self.newest_segment {
            true => Error::Unavailable(format!("segment {id} has not been created yet")),
            false => Error::NotFound(format!("segment {id}, whose stream may have been deleted,")),
        })
    }

    pub fn segments(&self) -> impl Iterator<Item = (SegmentId, &SegmentState)> {
        self.segments.iter().map(|(id, segment)| (*id, segment))
    }

    pub fn shelves(&self) -> &BTreeMap<StreamId, Shelf> {
        &self.shelves
    }

    pub fn marks(&self) -> &Marks {
        &self.marks
    }

    pub fn runs(&self) -> &Runs {
        &self.runs
    }
}
