//! One shadow, as its participant sees it: what is acknowledged, what is in the window, and what is being gathered.
//!
//! An append names its offset in the shadow, so it may be sent any number of times and is stored once.
//!
//! A shadow may be in several *parts*, each in one container, of which only the last grows. A receipt names what is
//! acknowledged of each, and a merge takes no more, so it does not matter whether the rest ever arrives there.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anabranch_model::{ContainerId, EventHeader, Offset, OrderNumber, Segment, SegmentId, ShadowPart};
use anabranch_wire::calls::control::Enlisted;
use anabranch_wire::calls::events::{Append, MAX_APPEND_BYTES, Source};
use anabranch_wire::voucher::Voucher;
use bytes::Bytes;

use crate::append::{InFlightAppend, OutgoingAppend, Pass, SendLimit};
use crate::tuning::LANE_GROWTH_FACTOR;

/// A lane that has made this many waits where it is. Each is one more piece for the commit, and for a container to pull.
pub const MOST_DETOURS: ShadowPart = ShadowPart(6);

/// What is acknowledged of one part of a shadow.
#[derive(Clone, Copy)]
pub struct Part {
    pub number: ShadowPart,
    pub container: ContainerId,
    pub length: Offset,
    pub voucher: Voucher,
    /// The container's last order, as it gave the voucher.
    pub obeyed: OrderNumber,
}

impl Part {
    fn new(number: ShadowPart, container: ContainerId) -> Self {
        Self { number, container, length: Offset(0), voucher: Voucher::default(), obeyed: OrderNumber(0) }
    }
}

pub struct Lane {
    pub segment: Segment,
    earlier: Vec<Part>,
    pub part: Part,
    /// Since when the part has had appends in the window, and none of them acknowledged.
    pub stalled_since: Option<Instant>,
    /// The appends in the window, which follow what is acknowledged, and how many of them this pass has sent.
    appends: VecDeque<Bytes>,
    sent: usize,
    pass: Pass,
    /// Its host may be holding them.
    is_deferrable: bool,
    /// Whole events that are in no append yet.
    pub gathered: Vec<u8>,
}

impl Lane {
    pub fn new(segment: Segment) -> Self {
        let (appends, pass) = (VecDeque::new(), Pass::default());
        Self {
            segment,
            earlier: Vec::new(),
            part: Part::new(ShadowPart(0), segment.container),
            stalled_since: None,
            appends,
            sent: 0,
            pass,
            is_deferrable: false,
            gathered: Vec::new(),
        }
    }

    /// Keeps only how much is acknowledged.
    pub fn abandon(&mut self) {
        *self =
            Self { earlier: std::mem::take(&mut self.earlier), part: self.part, ..Self::new(self.segment) };
    }

    pub fn parts(&self) -> impl Iterator<Item = Part> {
        self.earlier.iter().copied().chain([self.part])
    }

    /// Ends the part at what is acknowledged. All the rest goes in a later one.
    pub fn begin_part(&mut self, number: ShadowPart, holder: ContainerId, now: Instant) {
        self.earlier.push(std::mem::replace(&mut self.part, Part::new(number, holder)));
        self.stalled_since = self.stalled_since.map(|_| now);
    }

    pub fn may_detour(&self) -> bool {
        self.part.number < MOST_DETOURS
    }

    /// Whether any append has entered the window.
    pub fn is_begun(&self) -> bool {
        self.parts().any(|part| part.length > Offset(0)) || !self.appends.is_empty()
    }

    /// Growing copies all that is there, which has long left the cache. So it grows fast, up to the lane's `share_bytes`.
    pub fn gather(&mut self, event: &[u8], share_bytes: usize) {
        let bytes = self.gathered.len();
        if self.gathered.capacity() - bytes < event.len() {
            let wanted_bytes = (bytes * LANE_GROWTH_FACTOR).min(share_bytes).min(MAX_APPEND_BYTES);
            self.gathered.reserve(wanted_bytes.saturating_sub(bytes).max(event.len()));
        }
        self.gathered.extend_from_slice(event);
    }

    /// Makes an append of what has been gathered, and gives its size.
    pub fn queue(&mut self, segment: SegmentId, queued: &mut VecDeque<(SegmentId, Bytes)>) -> usize {
        let bytes = self.gathered.len();
        if bytes > 0 {
            queued.push_back((segment, std::mem::take(&mut self.gathered).into()));
        }
        bytes
    }

    pub fn enter_window(&mut self, append: Bytes, now: Instant) {
        self.stalled_since.get_or_insert(now);
        self.appends.push_back(append);
    }

    pub fn send(
        &mut self,
        Enlisted { txn, participant, permit }: Enlisted,
        send_limit: SendLimit,
        max_defer: Duration,
        outgoing_appends: &mut Vec<OutgoingAppend>,
    ) {
        let wanted = match send_limit {
            _ if self.sent == self.appends.len() => return,
            SendLimit::All => std::mem::replace(&mut self.sent, self.appends.len())..self.sent,
            SendLimit::One(_) => {
                self.sent += 1;
                self.sent - 1..self.sent
            }
            SendLimit::Probe => 0..1,
        };
        self.is_deferrable = !max_defer.is_zero();
        let Part { number: part, container, length: mut offset, .. } = self.part;
        for (index, bytes) in self.appends.iter().enumerate().take(wanted.end) {
            if index >= wanted.start {
                let source = match part {
                    ShadowPart(0) => Source::Shadow { txn, participant, offset, permit },
                    _ => Source::Detour {
                        txn,
                        participant,
                        part,
                        home: self.segment.container,
                        keys: self.segment.range,
                        offset,
                        permit,
                    },
                };
                let append = Append {
                    container,
                    segment: self.segment.id,
                    bytes: bytes.len() as u32,
                    source,
                    caller: Default::default(),
                };
                outgoing_appends.push(OutgoingAppend {
                    ticket: InFlightAppend {
                        append,
                        pass: self.pass,
                        is_probe: send_limit == SendLimit::Probe,
                    },
                    body: vec![bytes.clone()],
                    max_defer,
                });
            }
            offset += bytes.len() as u64;
        }
    }

    /// Ends its deferral, and tells whether its host may be holding any of its appends.
    pub fn end_deferral(&mut self) -> bool {
        std::mem::take(&mut self.is_deferrable) && self.sent > 0
    }

    pub fn repeat_last(&mut self) {
        self.sent -= 1;
    }

    pub fn start_again(&mut self) {
        self.sent = 0;
        self.pass.advance();
    }

    pub fn is_current(&self, ticket: InFlightAppend) -> bool {
        ticket.is_part_of(self.pass)
    }

    /// Splits the appends between events. Tells whether any was, in which case the lane must start again.
    pub fn cut_down(&mut self, most_bytes: usize) -> bool {
        let count = self.appends.len();
        for mut rest in std::mem::take(&mut self.appends) {
            let mut end = 0;
            while let Some(header) = EventHeader::peek(&rest[end..]) {
                if end > 0 && end + header.event_bytes() > most_bytes {
                    self.appends.push_back(rest.split_to(std::mem::take(&mut end)));
                }
                end += header.event_bytes();
            }
            self.appends.push_back(rest);
        }
        self.appends.len() > count
    }

    /// Gives the bytes newly acknowledged. Appends are never joined, so a mark never splits one.
    pub fn acknowledge_through(
        &mut self,
        mark: Offset,
        voucher: Voucher,
        obeyed: OrderNumber,
        now: Instant,
    ) -> usize {
        let before = self.part.length;
        while let Some(end) = self.appends.front().map(|bytes| self.part.length + bytes.len() as u64)
            && end <= mark
        {
            self.appends.pop_front();
            (self.part.length, self.part.voucher, self.part.obeyed) = (end, voucher, obeyed);
            self.stalled_since = (!self.appends.is_empty()).then_some(now);
            self.sent = self.sent.saturating_sub(1);
        }
        (self.part.length - before) as usize
    }
}
