//! Which segments a report lists. A container with very many lists them all only now and then, and otherwise those
//! that have changed. So on average a report has no more idle ones than a small container's.

use anabranch_container_state::SegmentState;
use anabranch_model::SegmentId;
use anabranch_wire::calls::orders::SegmentReport;

use super::Core;
use crate::load::Load;
use crate::tuning::IDLE_SEGMENTS_PER_REPORT;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ReportKind {
    Full,
    /// It follows another to the same leader, and so may be brief.
    Routine,
    /// It lists no segment.
    Health,
}

impl Core {
    /// In order. Also tells whether any have been left out.
    pub fn segment_reports(&mut self, kind: ReportKind) -> (Vec<SegmentReport>, bool) {
        match kind {
            ReportKind::Health => (Vec::new(), true),
            ReportKind::Full => (self.reports_of(self.state().segments()), false),
            ReportKind::Routine if self.brief_reports_left > 0 => {
                self.brief_reports_left -= 1;
                let loaded = self.loads.iter().filter(|(_, load)| load.has_changed).map(|(id, _)| id);
                let mut changed = Vec::from_iter(loaded.chain(&self.tails.moved).copied());
                changed.sort_unstable();
                changed.dedup();
                let changed = changed.into_iter().filter_map(|id| Some((id, self.state().segment(id).ok()?)));
                (self.reports_of(changed), true)
            }
            ReportKind::Routine => {
                self.loads.values_mut().for_each(|load| load.has_changed = false);
                self.tails.moved = Default::default();
                let (all, _) = self.segment_reports(ReportKind::Full);
                self.brief_reports_left = all.len() / IDLE_SEGMENTS_PER_REPORT;
                (all, false)
            }
        }
    }

    fn reports_of<'a>(
        &self,
        segments: impl Iterator<Item = (SegmentId, &'a SegmentState)>,
    ) -> Vec<SegmentReport> {
        let open = segments.filter(|(_, segment)| !segment.is_sealed());
        open.map(|(id, segment)| self.loads.get(&id).unwrap_or(&Load::default()).report(id, segment.length))
            .collect()
    }
}
