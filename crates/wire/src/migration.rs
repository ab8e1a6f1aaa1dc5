//! How messages differ from those of the last release. See `formats/README.md`.

use std::sync::LazyLock;

use anabranch_model::Level;
use anabranch_schema::Changes;

use crate::calls::control::ControlCall;
use crate::calls::health::HealthCall;
use crate::calls::log_server::LogServerCall;
use crate::calls::orders::OrdersCall;
use crate::calls::standby::StandbyCall;
use crate::protocol::Translator;
use crate::rpc::{Method, Service};

pub static RELEASED: Option<&LazyLock<Translator>> = Some(&TRANSLATOR);

static TRANSLATOR: LazyLock<Translator> = LazyLock::new(|| Translator::new(changes(), Level(2), is_retired));

/// The nodes of release 0.3.0 never run beside this build's, so the services that only nodes call need no rules.
/// Its clients made `TakeBackupCut` only to nodes of 0.2.0.
fn is_retired(Method { service, call }: Method) -> bool {
    [HealthCall::NUMBER, LogServerCall::NUMBER, OrdersCall::NUMBER, StandbyCall::NUMBER].contains(&service)
        || (service, call) == (ControlCall::NUMBER, 90)
}

/// Since release 0.3.0.
fn changes() -> Changes {
    Changes::since(include_str!("../../../formats/released/protocol-20.schema"))
        // Only nodes send these.
        .ignores("Beacon")
        .added("CreateStream", "partitions")
        .added("StreamSummary", "partitions")
        .dispensable("StreamSummary", "partitions")
}

#[test]
fn formats_of_the_last_release_are_spoken() {
    LazyLock::force(&TRANSLATOR);
}
