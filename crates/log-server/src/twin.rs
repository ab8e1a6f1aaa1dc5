//! Keeps a server from starting while another of its name is running.
//!
//! A start disowns the other's disk, which stops serving. If that befell several at once, each newcomer could count on the
//! copies of a server that another was just disowning. Neither the disk nor the address tells a restart from a second
//! server, since a machine can be cloned with its settings. So every start asks.

use std::convert::Infallible;
use std::time::Duration;

use anabranch_model::{Checksum, ClusterId, Error, LogId, Result};
use anabranch_platform::{Env, Listener};
use anabranch_registry::records::LogServerRecord;
use anabranch_registry::{Registry, SessionNonce};
use anabranch_wire::calls::log_server::{FindNonce, GetAcknowledged, NonceSearch};
use anabranch_wire::rpc::{Peer, PeerSettings};

use crate::Settings;
use crate::journal::{Manifest, Turn};

const RPC_TIMEOUT: Duration = Duration::from_secs(1);

pub async fn require_no_twin(
    env: &Env,
    registry: &Registry,
    cluster: ClusterId,
    Settings { name, .. }: &Settings,
    manifest: &Manifest,
    listener: &mut dyn Listener,
) -> Result<()> {
    let Some(twin) = registry.get_patiently::<LogServerRecord>(name).await?.map(|it| it.value) else {
        return Ok(());
    };
    let settings = PeerSettings { cluster: Some(cluster), rpc_timeout: RPC_TIMEOUT };
    let anonymous = Peer::new(env, twin.address.clone(), settings).expect_boot(twin.identity.boot).clone();
    let question = GetAcknowledged { log: LogId::Controller, ledger: Default::default() };
    let answer = tokio::select! {
        biased;
        answer = anonymous.call_as_any_node().call(&question) => answer,
        never = hang_up_on_callers(listener) => match never {},
    };
    if answer.is_err() {
        return Ok(());
    }
    let refusal = |advice| {
        let at = &twin.address;
        Error::Invalid(format!(
            "log server {name} is running at {at} on another disk; nothing has been changed. {advice}"
        ))
    };
    // This disk may be the original's and the registry a copy's, whose logs would truncate what only this disk has.
    if manifest.next_turn > Turn(1) && !manifest.boots.contains(&twin.identity.boot) {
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
        return Ok(());
    }
    Err(refusal("Give this one a name and an address of its own, or stop that server first"))
}

/// After a plain restart the question comes to this very process, and would otherwise wait out its time.
async fn hang_up_on_callers(listener: &mut dyn Listener) -> Infallible {
    while listener.accept().await.is_ok() {}
    std::future::pending().await
}
