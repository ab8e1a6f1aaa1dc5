//! While all its calls are deferrable, both ends of a connection sleep for many ticks at a time.

use anabranch_model::Error;
use futures::FutureExt;

use crate::rig::{Ask, RPC_TIMEOUT, Rig};

#[test]
fn a_frozen_server_is_found_out_in_eight_timeouts_or_in_one_after_an_urgent_call() {
    for (is_urgent, timeouts) in [(false, 5.5..8.3), (true, 0.4..1.3)] {
        Rig::run(async |rig| {
            let deferred = rig.peer.call_deferrable(&Ask(1), &["body".into()]);
            let _owed = rig.next_asked().await;
            rig.world.sleep(RPC_TIMEOUT.mul_f64(20.0 * rig.world.rng().f64())).await;
            assert!(!rig.peer.has_missed_heartbeat());
            rig.server.pause();
            let struck = rig.world.elapsed();
            let _urgent = is_urgent.then(|| rig.peer.call_with(&Ask(2), &[]));
            assert!(matches!(deferred.await, Err(Error::ConnectionLost { .. })));
            let took = (rig.world.elapsed() - struck).div_duration_f64(RPC_TIMEOUT);
            assert!(timeouts.contains(&took) && rig.peer.has_missed_heartbeat(), "{took}");
        });
    }
}

#[test]
fn a_slow_urgent_call_gets_its_heartbeats_whenever_it_follows_a_deferrable_one() {
    for tenths in 0..50 {
        Rig::run(async |rig| {
            let deferred = rig.peer.call_deferrable(&Ask(1), &["body".into()]);
            let _owed = rig.next_asked().await;
            rig.world.sleep(RPC_TIMEOUT * tenths / 10).await;
            let urgent = rig.peer.call_with(&Ask(2), &[]);
            let _also_owed = rig.next_asked().await;
            rig.world.sleep(5 * RPC_TIMEOUT).await;
            assert!(urgent.now_or_never().is_none() && deferred.now_or_never().is_none());
        });
    }
}
