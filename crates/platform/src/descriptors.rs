//! How a process shares out its file descriptors, so that no crowd of clients can take those that it needs for other nodes.

use crate::Env;

/// Enough for a host's connections to and from all the other nodes in a cluster of 250 machines, and for its files.
const FULL_RESERVE: usize = 2048;
/// A node serves no more HTTP connections than this, however many descriptors it has.
pub const MAX_HTTP_CONNECTIONS: usize = 2048;

/// The most descriptors that each kind of caller may hold. The rest, at least an eighth, is the reserve for nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DescriptorShares {
    pub clients: usize,
    /// For connections that have not yet shown whose they are.
    pub handshakes: usize,
    pub http: usize,
}

impl DescriptorShares {
    pub fn of(limit: usize) -> Self {
        let reserve = FULL_RESERVE.clamp(limit / 8, limit / 4);
        let (handshakes, http) = (limit / 16, (limit / 8).min(MAX_HTTP_CONNECTIONS));
        Self { clients: limit - reserve - handshakes - http, handshakes, http }
    }
}

/// For a process without a limit.
impl Default for DescriptorShares {
    fn default() -> Self {
        Self::of(usize::MAX)
    }
}

impl Env {
    pub fn descriptor_shares(&self) -> DescriptorShares {
        self.descriptor_limit()
            .and_then(|it| it.try_into().ok())
            .map(DescriptorShares::of)
            .unwrap_or_default()
    }
}

/// Raises this process's limit on open files as near to `wanted` as it may, and gives the limit. It never lowers it.
pub fn raise_descriptor_limit(wanted: u64) -> std::io::Result<u64> {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let raised = wanted.min(maximum.unwrap_or(u64::MAX)).max(current.unwrap_or(u64::MAX));
    setrlimit(Resource::Nofile, Rlimit { current: Some(raised), maximum })?;
    Ok(raised)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn callers_leave_a_reserve_at_any_limit() {
        let reserves = [1024, 20_000, 1 << 20].map(|limit| {
            let DescriptorShares { clients, handshakes, http } = DescriptorShares::of(limit);
            limit - clients - handshakes - http
        });
        assert_eq!(reserves, [256, 2500, 1 << 17]);
    }
}
