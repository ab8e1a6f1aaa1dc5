//! Checks the models at bounds that are too slow for `cargo test`.

use std::process::ExitCode;

use anabranch_specs::check::Check;
use anabranch_specs::commit::{Commits, Epochs, Opens, Start};
use anabranch_specs::group::Groups;
use anabranch_specs::ledger::Ledgers;

fn main() -> ExitCode {
    match std::env::args().nth(1).as_deref() {
        Some("ledger") => ledger(),
        Some("commit") => commit(),
        Some("group") => Groups { input: 3, txns: 3, joins: 4, handovers: 1, without: None }.holds(&[]),
        _ => {
            eprintln!("Name a model: ledger, commit or group.");
            return ExitCode::FAILURE;
        }
    }
    ExitCode::SUCCESS
}

fn commit() {
    let small = Commits::SMALLEST;
    let failing = Commits { slow_logs: true, failovers: 1, ..small };
    let opening = Commits { opens: Opens::AtAnyTime, writes: 1, ..small };
    let ending = Commits { detours: 1, sweeps: true, deletion: true, ..failing };
    let asked = Commits { txns: &[&[0], &[0]], start: Start::Asked, detours: 1, ..opening };
    for model in [
        Commits { epochs: Epochs::MERGE, aborts: true, false_receipts: true, ..ending },
        Commits { epochs: Epochs::SPLIT_THEN_MERGE, ..failing },
        Commits { epochs: Epochs::SPLIT, txns: &[&[0, 1], &[0, 1]], detours: 1, ..small },
        Commits { epochs: Epochs::SPLIT, txns: &[&[0, 1], &[0, 1]], cut: true, ..small },
        Commits { epochs: Epochs::MOVE_TWICE, txns: &[&[0, 0]], ..ending },
        Commits { epochs: Epochs::MOVE_TWICE, ..asked },
        Commits { epochs: Epochs::SPLIT, detours: 1, cut: true, ..opening },
        Commits { epochs: Epochs::MOVE_THEN_MERGE, cut: true, start: Start::Written, ..opening },
        Commits { epochs: Epochs::SPLIT, opens: Opens::BeforeTheStart, writes: 1, cut: true, ..failing },
        Commits {
            epochs: Epochs::MOVE,
            txns: &[&[0]],
            detours: 1,
            sweeps: true,
            deletion: true,
            cut: true,
            ..opening
        },
    ] {
        model.holds(&[]);
    }
}

fn ledger() {
    let small = Ledgers::SMALLEST;
    for model in [
        Ledgers { slow_sync: true, restarts: 4, disk_faults: 3, ..small },
        Ledgers { entries: 2, restarts: 3, disk_faults: 2, ..small },
        Ledgers { entries: 2, rolls: 1, restarts: 1, ..small },
        Ledgers { entries: 2, takeovers: 2, restarts: 1, disk_faults: 1, ..small },
        Ledgers { spares: 1, rolls: 1, restarts: 1, disk_faults: 1, ..small },
        Ledgers { rolls: 2, ..small },
        Ledgers { copies: 5, restarts: 4, disk_faults: 3, ..small },
        Ledgers { copies: 5, unbound: true, restarts: 2, disk_faults: 2, ..small },
    ] {
        model.holds(&[]);
    }
}
