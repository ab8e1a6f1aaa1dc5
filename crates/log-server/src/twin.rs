//! Keeps a server from starting while another of its name is running.
//!
//! A start disowns the other's disk, which stops serving. If that befell several at once, each newcomer could count on the
//! copies of a server that another was just disowning. Neither the disk nor the address tells a restart from a second
//! server, since a machine can be cloned with its settings. So every start asks.
//!
//! Silence is no answer, and a snapshot that is as new as its mark lacks whatever its original has stored since. So a start is
//! taken for a restart only on the last process's own host, once that process has let go of its address.

use std::convert::Infallible;
use std::net::IpAddr;
use std::time::Duration;

use anabranch_model::{Checksum, ClusterId, Error, LogId, Result};
use anabranch_platform::{Env, Listener};
use anabranch_registry::records::LogServerRecord;
use anabranch_registry::{Registry, SessionNonce};
use anabranch_wire::calls::log_server::{FindNonce, GetAcknowledged, NonceSearch};
use anabranch_wire::rpc::{Peer, PeerSettings};

use crate::Settings;
use crate::journal::{Manifest, Turn};
use crate::rejoin::report_wait;

const RPC_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// The last process that had this server's name.
pub enum Predecessor {
    /// It has ended, or belongs to the cluster that this one was copied from.
    Gone,
    /// It may be running on this other host, or have left a later disk there.
    Elsewhere(String),
}

/// The operator's word must be spent once the server has started. One that named the server's own host would hold for ever,
/// and for each clone of its machine too.
pub fn require_true_move(Settings { address, moved_from, .. }: &Settings) -> Result<()> {
    match moved_from {
        Some(host) if host == address.host() && !is_loopback(host) => Err(Error::Invalid(format!(
            "this log server advertises {host}, so it has not moved from there; start it without `--moved-from`"
        ))),
        _ => Ok(()),
    }
}

fn is_loopback(host: &str) -> bool {
    host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

/// Fails if it answers. Calls `waiting` if it is silent on this host, and waits until it is not.
pub async fn require_no_twin(
    env: &Env,
    registry: &Registry,
    cluster: ClusterId,
    Settings { name, address, moved_from, .. }: &Settings,
    manifest: &Manifest,
    listener: &mut dyn Listener,
    waiting: &(dyn Fn() + Sync),
) -> Result<Predecessor> {
    let Some(twin) = registry.get_patiently::<LogServerRecord>(name).await?.map(|it| it.value) else {
        return Ok(Predecessor::Gone);
    };
    let settings = PeerSettings { cluster: Some(cluster), rpc_timeout: 2 * RPC_TIMEOUT };
    let question = GetAcknowledged { log: LogId::Controller, ledger: Default::default() };
    let (host, mut has_waited) = (twin.address.host(), false);
    let is_own_disk = manifest.boots.contains(&twin.identity.boot);
    let is_own_host = host == address.host() || is_loopback(host);
    let anonymous = loop {
        let anonymous =
            Peer::new(env, twin.address.clone(), settings).expect_boot(twin.identity.boot).clone();
        let mut was_called = false;
        let answer = tokio::select! {
            biased;
            answer = env.timeout(RPC_TIMEOUT, anonymous.call_as_any_node().call(&question)) => answer,
            never = hang_up_on_callers(listener, &mut was_called) => match never {},
        };
        match answer {
            Some(Ok(_)) => break anonymous,
            _ if moved_from.as_deref() == Some(host) => return Ok(Predecessor::Gone),
            // A clone may advertise its original's address, and get an error from the network on the way there.
            Some(Err(_)) if is_own_host && (was_called || twin.address != *address) => {
                return Ok(Predecessor::Gone);
            }
            _ if is_own_host && is_own_disk => env.sleep(RETRY_AFTER).await,
            _ => return Ok(Predecessor::Elsewhere(host.into())),
        }
        if !std::mem::replace(&mut has_waited, true) {
            let obstacle = format!(
                "its last address, {}, is silent, so its last process may only be paused or cut off. Stop that, or let the \
                 address lead here",
                twin.address
            );
            report_wait(env, obstacle, waiting);
        }
    };
    let refusal = |advice| {
        let at = &twin.address;
        Error::Invalid(format!(
            "log server {name} is running at {at} on another disk; nothing has been changed. {advice}"
        ))
    };
    // This disk may be the original's and the registry a copy's, whose logs would truncate what only this disk has.
    if manifest.next_turn > Turn(1) && !is_own_disk {
        return Err(refusal(
            "This registry may be a copy's. Check where --registry leads, or stop that server first",
        ));
    }
    // A copy's registry at first names the original's servers, and the copy's own must be able to start. Only a namesake that
    // reads its own registry can show that this is another. One that has lost the registry denies every new caller alike.
    let key = format!("start-{}:0", Checksum::of(name.as_str().as_bytes()).0);
    let question = FindNonce { node: key.parse()?, nonce: env.secret() };
    registry.put(&question.node, &SessionNonce(question.nonce)).await?;
    let search = anonymous.call(&question).await;
    let is_still_there = registry.get_patiently::<SessionNonce>(&question.node).await?;
    if search == Ok(NonceSearch::Absent) && is_still_there.is_some_and(|it| it.value.0 == question.nonce) {
        return Ok(Predecessor::Gone);
    }
    Err(refusal("Give this one a name and an address of its own, or stop that server first"))
}

/// After a plain restart the question comes to this very process, and would otherwise wait out its time.
async fn hang_up_on_callers(listener: &mut dyn Listener, was_called: &mut bool) -> Infallible {
    while listener.accept().await.is_ok() {
        *was_called = true;
    }
    std::future::pending().await
}
