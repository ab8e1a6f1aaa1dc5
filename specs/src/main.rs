//! Checks the models at bounds that are too slow for `cargo test`.

use anabranch_specs::check::Check;
use anabranch_specs::ledger::Ledgers;

fn main() {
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
