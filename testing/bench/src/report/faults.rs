//! Each fault as it really happened, and its grace window.

use std::ops::RangeInclusive;

use serde::Serialize;

use crate::history::{Moment, Notes};
use crate::workload::{Action, Fault, Grace, Trigger, Workload};

#[derive(Clone, Debug, Serialize)]
pub struct Happened {
    pub role: String,
    pub action: Action,
    pub on: Trigger,
    pub grace: Grace,
    /// The time of the commit or scale that set it off, if one did.
    pub triggered_s: Option<f64>,
    pub at_s: f64,
    pub undone_s: f64,
    pub targets: Vec<String>,
    pub pids: Vec<u32>,
    #[serde(skip)]
    pub window: Option<RangeInclusive<Moment>>,
}

/// In the workload's order. `None` is a fault that never started.
pub fn happened(workload: &Workload, notes: &Notes) -> Vec<Option<Happened>> {
    let describe = |(index, fault): (usize, &Fault)| {
        let hits = || notes.hits.iter().filter(move |hit| hit.fault == index);
        let (start, undone) = (hits().map(|hit| hit.start).min()?, hits().map(|hit| hit.undone).max()?);
        Some(Happened {
            role: fault.role.to_string(),
            action: fault.action,
            on: fault.on,
            grace: fault.grace,
            triggered_s: notes.triggers.iter().find(|(fault, _)| *fault == index).map(|(_, at)| at.seconds()),
            at_s: start.seconds(),
            undone_s: undone.seconds(),
            targets: hits().map(|hit| hit.name.clone()).collect(),
            pids: hits().filter_map(|hit| hit.pid).collect(),
            window: match fault.grace {
                Grace::None => None,
                Grace::Start => Some(start..=start + workload.limits.recover),
                Grace::Outage | Grace::Pipeline => Some(start..=undone + workload.limits.recover),
            },
        })
    };
    workload.faults.iter().enumerate().map(describe).collect()
}
