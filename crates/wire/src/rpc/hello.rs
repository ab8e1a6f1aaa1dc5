//! The first bytes in each direction, which keep strangers, other versions and other clusters out.
//!
//! ```text
//! "anabrnch" | version u32 | heartbeat interval in ms u32 | cluster u64, or 0 for any
//! ```
//!
//! A cluster that is restored from a backup has the original's id, and its registry has the original's addresses. So a
//! node that calls another names the boot that it means in place of the cluster, and sets the interval's top bit. It also
//! sets the next bit, and adds its own boot u64 and the revision u64 of its [`Registration`](super::Registration).
//!
//! The layout up to the version must never change, so that any two builds can tell each other that they differ.
//!
//! A server that will not talk to the caller sends a [`Denial`] instead, having read none of its calls.

use std::fmt::Display;
use std::time::Duration;

use anabranch_model::{BootId, ClusterId, Error, Result, formats};
use bytes::{Buf, BufMut};

pub const PROTOCOL_VERSION: u32 = formats::PROTOCOL.version as u32;
const MAGIC: &[u8; 8] = b"anabrnch";
const NAMES_BOOT: u32 = 1 << 31;
const NAMES_CALLER: u32 = 1 << 30;
const INTERVAL_MASK: u32 = NAMES_CALLER - 1;

#[derive(Clone, Copy)]
pub(super) enum Denial {
    NoCredentials,
    BadToken,
    NodesOnly,
    TooManyConnections,
}

impl Denial {
    pub const ALL: [Self; 4] =
        [Self::NoCredentials, Self::BadToken, Self::NodesOnly, Self::TooManyConnections];

    pub fn encode(self) -> [u8; Hello::BYTES] {
        let mut bytes = *b"anabranch denies access_";
        bytes[Hello::BYTES - 1] = self as u8;
        bytes
    }

    pub fn error(self) -> Error {
        let reason = match self {
            Self::NoCredentials => {
                "the cluster is secure; give a client ANABRANCH_CA and ANABRANCH_TOKEN_FILE, or a node --certs"
            }
            Self::BadToken => "the token is unknown, or has been revoked",
            Self::NodesOnly => "this node serves only other nodes; connect to a host",
            Self::TooManyConnections => {
                let reason = "the host is full, or this client is at its quota of connections to it";
                return Error::Unavailable(reason.into());
            }
        };
        Error::Denied(reason.into())
    }
}

pub(super) struct Hello {
    /// How often the caller wants to hear from a server that owes it an answer.
    pub heartbeat: Duration,
    pub cluster: Option<ClusterId>,
    /// The only process that the caller wants. It goes in place of the cluster, which it implies.
    pub boot: Option<BootId>,
    /// Whether a [`Registration`](super::Registration) follows.
    pub names_caller: bool,
}

impl Hello {
    pub const BYTES: usize = 24;

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = MAGIC.to_vec();
        bytes.put_u32_le(PROTOCOL_VERSION);
        let heartbeat_ms = self.heartbeat.as_millis().min(u128::from(INTERVAL_MASK)) as u32;
        let names_caller = if self.names_caller { NAMES_CALLER } else { 0 };
        bytes.put_u32_le(heartbeat_ms | self.boot.map_or(0, |_| NAMES_BOOT) | names_caller);
        bytes.put_u64_le(self.boot.map(|boot| boot.0).or(self.cluster.map(|cluster| cluster.0)).unwrap_or(0));
        bytes
    }

    /// What a server says, having read none of its calls, to a caller that wants another boot.
    pub fn other_boot() -> Error {
        Error::Unavailable("it is not the process that the registry names".into())
    }

    /// What a server says, having read none of its calls, to a node that it has not found in its registry.
    pub fn other_registry() -> Error {
        Error::Unavailable(
            "it does not know this node: it has lost the registry, or one of the two is in a copy".into(),
        )
    }

    /// Whether a server that ends a connection with `error` has read none of its calls.
    pub fn is_turned_away(error: &Error) -> bool {
        *error == Self::other_boot() || *error == Self::other_registry()
    }

    /// Whether [`Hello::accept`] failed because the other side is not the node that was wanted, or has no room. The caller
    /// should then go elsewhere, as it would if no one answered.
    pub fn counts_as_unreachable(error: &Error) -> bool {
        matches!(error, Error::Malformed(_) | Error::WrongCluster { .. })
            || *error == Denial::NodesOnly.error()
            || *error == Denial::TooManyConnections.error()
            || Self::is_turned_away(error)
    }

    /// Decodes the other side's hello, and checks that a node of `our_cluster` may talk to it.
    pub fn accept(bytes: &[u8], sender: &dyn Display, our_cluster: Option<ClusterId>) -> Result<Self> {
        if let Some(denial) = Denial::ALL.into_iter().find(|denial| denial.encode() == bytes) {
            return Err(denial.error());
        }
        let mut bytes = bytes
            .strip_prefix(MAGIC)
            .ok_or_else(|| Error::Malformed("the other end does not speak Anabranch's protocol".into()))?;
        let version = bytes.get_u32_le();
        if version != PROTOCOL_VERSION {
            let what = format!("the protocol of {sender}");
            return Err(Error::WrongVersion { what, found: version, supported: PROTOCOL_VERSION });
        }
        let (interval, id) = (bytes.get_u32_le(), bytes.get_u64_le());
        let heartbeat = Duration::from_millis((interval & INTERVAL_MASK).into());
        let names_caller = interval & NAMES_CALLER != 0 && id != 0;
        let boot = (interval & NAMES_BOOT != 0 && id != 0).then_some(BootId(id));
        let cluster = (boot.is_none() && id != 0).then_some(ClusterId(id));
        match (cluster, our_cluster) {
            (Some(found), Some(expected)) if found != expected => {
                Err(Error::WrongCluster { what: sender.to_string(), found, expected })
            }
            _ => Ok(Self { heartbeat, cluster, boot, names_caller }),
        }
    }
}
