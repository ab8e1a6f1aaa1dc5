//! What each of etcd's errors means, and whether the request is tried again.
//!
//! etcd defines its errors in `api/v3rpc/rpctypes/error.go`, as pairs of a gRPC code and a fixed text. The code alone is
//! not enough: a full database and a busy one share theirs, and some texts have changed code between releases. So the
//! texts are matched whole, as the identifiers that they are for etcd's own client. Any other error goes by its code.

use std::error::Error as _;

use tonic::{Code, Status};

use crate::RegistryFault;
use crate::RegistryFaultKind::{self, *};

/// What becomes of a request that has met a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Handling {
    /// The fault passes by itself, or is one member's. The request is sent again, to a member that answers.
    Retry,
    /// All members have the fault until an operator acts. The request fails for now, and few like it are sent meanwhile.
    Hold,
    /// The request is refused for good.
    Refuse,
}

pub fn handling(kind: RegistryFaultKind) -> Handling {
    match kind {
        Unreachable | NoLeader | Overloaded | NotServing | Foreign | Other | Unconfirmed => Handling::Retry,
        Full | Corrupt => Handling::Hold,
        Denied | Rejected => Handling::Refuse,
    }
}

pub fn classify(status: &Status) -> RegistryFault {
    // A failure of the transport, such as a refused certificate, has its reason at the end of a chain.
    let cause = std::iter::successors(status.source(), |&error| error.source()).last();
    match cause {
        Some(cause) => unreachable(cause),
        None => {
            RegistryFault { kind: kind_of(status.code(), status.message()), detail: status.message().into() }
        }
    }
}

pub fn unreachable(detail: impl ToString) -> RegistryFault {
    RegistryFault { kind: Unreachable, detail: detail.to_string() }
}

/// Covers all that a transaction, a watch or a list of members can give. The rest concern leases, users and membership.
fn kind_of(code: Code, text: &str) -> RegistryFaultKind {
    match (text.strip_prefix("etcdserver: "), code) {
        (Some("mvcc: database space exceeded"), _) => Full,
        (Some("corrupt cluster"), _) | (_, Code::DataLoss) => Corrupt,
        (
            Some(
                "no leader"
                | "not leader"
                | "leader changed"
                | "unhealthy cluster"
                | "request timed out, possibly due to previous leader failure"
                | "request timed out, possibly due to connection lost",
            ),
            _,
        ) => NoLeader,
        (
            Some(
                "too many requests"
                | "request timed out"
                | "request timed out, waiting for the applied index took too long",
            ),
            _,
        )
        | (_, Code::DeadlineExceeded) => Overloaded,
        (Some("server stopped" | "not capable" | "rpc not supported for learner"), _) => NotServing,
        // Someone changed users or roles while the request was on its way.
        (Some("revision of auth store is old"), _) => Other,
        (Some("user name is empty" | "user name not found"), _)
        | (_, Code::PermissionDenied | Code::Unauthenticated) => Denied,
        // gRPC gives the second for a message that is well over `--max-request-bytes`, before etcd sees it.
        (_, Code::InvalidArgument) | (None, Code::ResourceExhausted) => Rejected,
        (_, Code::Unavailable | Code::Cancelled) => Unreachable,
        _ => Other,
    }
}

#[cfg(test)]
mod tests {
    use super::Handling::*;
    use super::*;

    #[test]
    fn each_of_etcds_errors_is_retried_held_or_refused() {
        let cases = [
            (Code::ResourceExhausted, "etcdserver: mvcc: database space exceeded", Full, Hold),
            (Code::DataLoss, "etcdserver: corrupt cluster", Corrupt, Hold),
            (Code::ResourceExhausted, "etcdserver: too many requests", Overloaded, Retry),
            (Code::Unknown, "etcdserver: too many requests", Overloaded, Retry),
            (Code::Unavailable, "etcdserver: request timed out", Overloaded, Retry),
            (Code::Unavailable, "etcdserver: no leader", NoLeader, Retry),
            (Code::Unavailable, "etcdserver: leader changed", NoLeader, Retry),
            (Code::Unavailable, "etcdserver: rpc not supported for learner", NotServing, Retry),
            (Code::FailedPrecondition, "etcdserver: rpc not supported for learner", NotServing, Retry),
            (Code::InvalidArgument, "etcdserver: revision of auth store is old", Other, Retry),
            (Code::Unknown, "raft proposal dropped", Other, Retry),
            (Code::InvalidArgument, "etcdserver: user name is empty", Denied, Refuse),
            (Code::PermissionDenied, "etcdserver: permission denied", Denied, Refuse),
            (Code::InvalidArgument, "etcdserver: request is too large", Rejected, Refuse),
            (Code::ResourceExhausted, "grpc: received message larger than max (9 vs. 8)", Rejected, Refuse),
        ];
        for (code, text, kind, handled) in cases {
            let fault = classify(&Status::new(code, text));
            assert_eq!((fault.kind, handling(fault.kind), &*fault.detail), (kind, handled, text));
        }
    }
}
