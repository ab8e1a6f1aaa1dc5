//! The bytes that a workload makes one host move. Keys are taken to be spread evenly, and nothing is done twice.

use std::time::Duration;

use super::server::Terminals;
use crate::events::payload::AUDIT_BYTES;
use crate::workload::Workload;

/// Of the limit on acknowledgements, the part that a host may spend asleep while requests gather.
const GATHER_SHARE: u32 = 4;
const GATHER_WITHOUT_A_LIMIT: Duration = Duration::from_millis(5);

/// What one kind of writer sends to one stream.
#[derive(Clone, Copy, Debug)]
pub struct Flow {
    /// Through each host, for each terminal event of the whole workload.
    pub bytes_per_event: f64,
    pub readers: u32,
    /// Otherwise it arrives in large buffers, on one socket.
    pub terminals: Option<Terminals>,
}

impl Flow {
    pub fn all(workload: &Workload, messages: bool) -> Vec<Self> {
        let (last, event_bytes) = (workload.last_stream(), workload.terminals.mean_event_bytes());
        let terminals = messages.then(|| Terminals {
            sockets: workload.terminals.clients.div_ceil(workload.hosts),
            request_bytes: event_bytes.round() as u64,
            gather: workload.limits.ack_p99.map_or(GATHER_WITHOUT_A_LIMIT, |limit| limit / GATHER_SHARE),
        });
        let readers = |stream| {
            let catchups = workload.catchups.iter().filter(|catchup| catchup.stream == stream).count() as u32;
            1 + catchups + if stream == 0 { workload.tail_readers } else { 0 }
        };
        let flow = |bytes: f64, readers, terminals| Self {
            bytes_per_event: bytes / f64::from(workload.hosts),
            readers,
            terminals,
        };
        let (direct, staged) = (workload.terminals.direct_share, 1.0 - workload.terminals.direct_share);
        let audited = workload.stages.audit.map_or(0.0, |audit| audit.share * staged * f64::from(last));
        let mut flows = vec![
            flow(staged * event_bytes, readers(0), terminals),
            flow(direct * event_bytes, readers(last), terminals),
            flow(audited * f64::from(AUDIT_BYTES), 0, None),
        ];
        flows.extend((1..=last).map(|stream| flow(staged * event_bytes, readers(stream), None)));
        flows.retain(|flow| flow.bytes_per_event > 0.0);
        flows
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_stream_flows_to_each_of_its_readers() {
        let toml = r#"
            event_bytes = [[1, 1000, 1400]]
            stages = [[1, 9, "worker", true], [1, 9, "worker", true]]
            direct_share = 0.25
            audit = [0.5, 1]
            tail_readers = 2
            catchup = [[1, 2, 1]]"#;
        let flows = Flow::all(&Workload::from_toml(toml).unwrap(), true);
        let flows: Vec<_> =
            flows.iter().map(|it| (it.bytes_per_event, it.readers, it.terminals.is_some())).collect();
        assert_eq!(
            flows,
            [(300.0, 3, true), (100.0, 2, true), (32.0, 0, false), (300.0, 1, false), (300.0, 2, false)]
        );
    }
}
