//! Answers a call from a task of its own, so that its connection's later calls do not wait.

use anabranch_model::Result;
use anabranch_platform::Env;
use anabranch_wire::rpc::{Call, Responder};

pub(crate) fn answer<C: Call>(
    env: &Env,
    responder: Responder<C>,
    work: impl Future<Output = Result<C::Reply>> + Send + 'static,
) {
    env.spawn_here(async move { responder.finish(work.await) }).detach();
}
