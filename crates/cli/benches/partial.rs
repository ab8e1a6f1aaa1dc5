//! How soon partial failures of the network heal: `make bench-partial`. Each befalls a cluster of its own, under writes
//! and commits. Every event is read back and checked.

use std::time::Duration;

use anabranch_drills::PartialFailure::{self, *};
use anabranch_drills::{Healing, in_own_network};
use anyhow::{Result, ensure};

const LASTS: Duration = Duration::from_secs(12);
const WHOLE_WITHIN: Duration = Duration::from_secs(15);
/// Each with the seconds in which it must heal.
const FAILURES: [(PartialFailure, u64); 7] = [
    (LeaderReachesNoHost, 3),
    (HostDropsLargePackets, 3),
    (HostReachesNoStorage, 10),
    (HostReachesNoLogServer, 3),
    (RandomLinks { seed: 1 }, 3),
    (RandomLinks { seed: 2 }, 3),
    (RandomLinks { seed: 3 }, 3),
];

fn main() -> Result<()> {
    ensure!(in_own_network(&[], measure)?, "this needs root, iproute2 and nftables");
    Ok(())
}

fn measure() -> Result<()> {
    let mut misses = 0;
    for (failure, limit_s) in FAILURES {
        let outcome = failure.inflict(env!("CARGO_BIN_EXE_anabranch"), LASTS);
        match &outcome {
            Ok(Healing { healed_after, whole_after }) => println!(
                "{failure:?}: healed after {healed_after:.1?} (target: {limit_s}s), \
                 whole {whole_after:.1?} after it ended (target: {WHOLE_WITHIN:?})"
            ),
            Err(error) => println!("{failure:?}: {error:#}"),
        }
        let limit = Duration::from_secs(limit_s);
        misses +=
            u32::from(!outcome.is_ok_and(|it| it.healed_after <= limit && it.whole_after <= WHOLE_WITHIN));
    }
    ensure!(misses == 0, "{misses} of the failures missed a target");
    Ok(())
}
