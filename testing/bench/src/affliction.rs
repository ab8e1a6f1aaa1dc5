//! The faults that lie on one target, which may overlap. Each is undone at its own time.

use std::time::Duration;

use tokio::sync::mpsc;

use crate::clock::Clock;
use crate::history::{Hit, Moment, Target};
use crate::workload::{Action, Fault, Role, Workload};

/// Takes the index of each fault as it starts. Dropping it undoes them all. A workload's faults bound it.
pub type Afflict = mpsc::UnboundedSender<usize>;

pub struct Afflictions {
    faults: Vec<Fault>,
    target: Target,
    name: String,
    starts: mpsc::UnboundedReceiver<usize>,
    hits: Vec<Hit>,
    /// The time of the last change.
    changed: Duration,
}

impl Afflictions {
    pub fn new(workload: &Workload, target: Target, name: String) -> (Afflict, Self) {
        let (afflict, starts) = mpsc::unbounded_channel();
        let faults = workload.faults.clone();
        (afflict, Self { faults, target, name, starts, hits: Vec::new(), changed: Duration::ZERO })
    }

    /// Waits until a fault starts or is undone, or a stutter freezes or resumes. It is `false` at the last change, when
    /// the run stops. Safe to cancel.
    pub async fn change(&mut self, clock: &Clock, pid: Option<u32>) -> bool {
        let lasting = self.hits.iter().enumerate().filter(|(_, hit)| hit.undone == Moment::NEVER);
        let next = lasting.map(|(index, hit)| (hit.start + self.faults[hit.fault].lasts, index)).min();
        let turn = self.stutters().map(|(_, until)| until).min();
        tokio::select! {
            biased;
            start = self.starts.recv() => {
                let Some(fault) = start else {
                    self.hits.iter_mut().for_each(|hit| hit.undone = hit.undone.min(clock.now()));
                    return false;
                };
                let (target, name) = (self.target, self.name.clone());
                self.hits.push(Hit { fault, target, name, pid, start: clock.now(), undone: Moment::NEVER });
            }
            () = clock.until(next.map_or(Duration::ZERO, |(at, _)| at.time())), if next.is_some() => {
                self.hits[next.expect("it was just checked").1].undone = clock.now();
            }
            () = clock.until(turn.unwrap_or_default()), if turn.is_some() => {}
        }
        self.changed = clock.now().time();
        true
    }

    pub fn is_frozen(&self) -> bool {
        self.has(Action::Pause) || self.stutters().any(|(frozen, _)| frozen)
    }

    pub fn has(&self, action: Action) -> bool {
        self.lasting(action).next().is_some()
    }

    pub fn isolated_as(&self, role: Role) -> bool {
        self.lasting(Action::Isolate).any(|fault| fault.role == role)
    }

    pub fn cap_bytes_per_s(&self) -> Option<u64> {
        self.lasting(Action::Slow).map(|fault| fault.cap_bytes_per_s).min()
    }

    pub fn into_hits(self) -> Vec<Hit> {
        self.hits
    }

    /// For each stutter, whether it had the target frozen at the last change, and until when that holds.
    fn stutters(&self) -> impl Iterator<Item = (bool, Duration)> {
        self.hits.iter().filter(|hit| hit.undone == Moment::NEVER).filter_map(|hit| {
            let (frozen, until) = self.faults[hit.fault].rhythm?.phase(self.changed - hit.start.time());
            Some((frozen, hit.start.time() + until))
        })
    }

    fn lasting(&self, action: Action) -> impl Iterator<Item = &Fault> {
        let faults =
            self.hits.iter().filter(|hit| hit.undone == Moment::NEVER).map(|hit| &self.faults[hit.fault]);
        faults.filter(move |fault| fault.action == action)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn overlapping_faults_are_undone_one_by_one_and_all_at_the_stop() {
        let toml = r#"faults = [
            { at_s = 0, role = "log", action = "slow", mb_s = 5, for_s = 9000 },
            { at_s = 0, role = "log", action = "slow", mb_s = 1 },
        ]"#;
        let (afflict, mut on) =
            Afflictions::new(&Workload::from_toml(toml).unwrap(), Target::Log(0), "it".into());
        let clock = Clock::new(std::time::SystemTime::now());
        (0..2).for_each(|fault| afflict.send(fault).unwrap());
        for cap in [5_000_000, 1_000_000, 5_000_000] {
            assert!(on.change(&clock, None).await);
            assert_eq!(on.cap_bytes_per_s(), Some(cap));
        }
        drop(afflict);
        assert!(!on.change(&clock, None).await);
        assert_eq!(on.cap_bytes_per_s(), None);
    }

    #[tokio::test]
    async fn a_stutter_freezes_and_resumes_until_the_stop_but_never_lifts_a_pause() {
        let toml = r#"faults = [
            { at_s = 0, role = "log", action = "stutter", stop_ms = 3, every_ms = 5, for_s = 9000 },
            { at_s = 0, role = "log", action = "pause", for_s = 9000 },
        ]"#;
        let (afflict, mut on) =
            Afflictions::new(&Workload::from_toml(toml).unwrap(), Target::Log(0), "it".into());
        let clock = Clock::new(std::time::SystemTime::now());
        afflict.send(0).unwrap();
        for frozen in [true, false, true, false] {
            while on.is_frozen() != frozen {
                let change = tokio::time::timeout(Duration::from_secs(60), on.change(&clock, None));
                assert_eq!(change.await, Ok(true));
            }
        }
        afflict.send(1).unwrap();
        for _ in 0..10 {
            assert!(on.change(&clock, None).await && on.is_frozen());
        }
        drop(afflict);
        assert!(!on.change(&clock, None).await && !on.is_frozen());
        assert_eq!(on.into_hits().len(), 2);
    }
}
