//! Tells the sender of a transaction's appends that their container holds them on purpose, so that it makes no detour.
//!
//! A detour is logged twice, the second time by the very container that was short of capacity. The signal lapses unless it
//! is renewed, so a host that freezes or is starved is still gone round.

use std::sync::{Arc, Weak};

use anabranch_platform::Env;
use anabranch_wire::calls::events::Append;
use anabranch_wire::rpc::BACKPRESSURE_RENEWAL;

use crate::service::Service;
use crate::tuning::BACKPRESSURE_DELAY;

/// Signals for as long as any of `appends` is held, until `unanswered` has been dropped.
pub(super) async fn signal_while_held(
    env: Env,
    service: Arc<Service>,
    appends: Vec<Append>,
    unanswered: Weak<()>,
    signal: impl Fn(),
) {
    env.sleep(BACKPRESSURE_DELAY).await;
    while unanswered.strong_count() > 0 {
        if appends.iter().any(|append| service.has_backpressure_for(append)) {
            env.count("backpressure_signalled");
            signal();
        }
        env.sleep(BACKPRESSURE_RENEWAL).await;
    }
}
