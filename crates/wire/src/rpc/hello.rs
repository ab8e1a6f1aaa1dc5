//! The first bytes in each direction, which keep strangers, other versions and other clusters out.
//!
//! ```text
//! "anabrnch" | version u32 | heartbeat interval in ms u32 | cluster u64, or 0 for any
//! ```
//!
//! A cluster that is restored from a backup has the original's id, and its registry has the original's addresses. So a
//! node that calls another names the boot that it means in place of the cluster, and sets the interval's top bit. It also
//! sets the next bit, and adds its own boot u64 and the revision u64 of its [`Registration`](super::Registration). The bit
//! after that is set by every node, so that a server without security can keep room and time for nodes.
//!
//! The layout up to the version must never change, so that any two builds can tell each other that they differ.
//!
//! A server that will not talk to the caller sends a [`Denial`], having read none of its calls.

use std::fmt::Display;
use std::time::Duration;

use anabranch_model::{BootId, ClusterId, Error, Result, formats};
use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};

use super::inbox::Broken;

pub const PROTOCOL_VERSION: u32 = formats::PROTOCOL.version as u32;
const MAGIC: &[u8; 8] = b"anabrnch";
const NAMES_BOOT: u32 = 1 << 31;
const NAMES_CALLER: u32 = 1 << 30;
const FROM_NODE: u32 = 1 << 29;
const INTERVAL_MASK: u32 = FROM_NODE - 1;

/// Why a server will not talk to a caller. It has read none of the caller's calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
pub(super) enum Denial {
    #[strum(
        to_string = "the cluster is secure; give a client ANABRANCH_CA and ANABRANCH_TOKEN_FILE, or a node --certs"
    )]
    NoCredentials,
    #[strum(to_string = "the token is unknown, or has been revoked")]
    BadToken,
    #[strum(to_string = "this node serves only other nodes; connect to a host")]
    NodesOnly,
    #[strum(to_string = "the host is full, or this client is at its quota of connections to it")]
    TooManyConnections,
    #[strum(to_string = "it is not the process that the registry names")]
    OtherBoot,
    #[strum(
        to_string = "it does not know this node: it has lost the registry, or one of the two is in a copy"
    )]
    OtherRegistry,
}

impl Denial {
    /// Those that are sent in place of the server's hello. The others follow it, in a frame.
    pub const BEFORE_HELLO: [Self; 4] =
        [Self::NoCredentials, Self::BadToken, Self::NodesOnly, Self::TooManyConnections];

    pub fn encode(self) -> [u8; Hello::BYTES] {
        let mut bytes = *b"anabranch denies access_";
        bytes[Hello::BYTES - 1] = self as u8;
        bytes
    }

    /// Whether every node of the cluster would say the same. If not, the caller should go elsewhere, as it would if no one
    /// answered.
    pub fn is_final(self) -> bool {
        matches!(self, Self::NoCredentials | Self::BadToken)
    }

    pub fn error(self) -> Error {
        match self {
            Self::NoCredentials | Self::BadToken | Self::NodesOnly => Error::Denied(self.to_string()),
            Self::TooManyConnections | Self::OtherBoot | Self::OtherRegistry => {
                Error::Unavailable(self.to_string())
            }
        }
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
    /// It proves nothing, so a secure server ignores it.
    pub is_from_node: bool,
}

impl Hello {
    pub const BYTES: usize = 24;

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = MAGIC.to_vec();
        bytes.put_u32_le(PROTOCOL_VERSION);
        let heartbeat_ms = self.heartbeat.as_millis().min(u128::from(INTERVAL_MASK)) as u32;
        let names_caller = if self.names_caller { NAMES_CALLER } else { 0 };
        let from_node = if self.is_from_node { FROM_NODE } else { 0 };
        bytes.put_u32_le(heartbeat_ms | self.boot.map_or(0, |_| NAMES_BOOT) | names_caller | from_node);
        bytes.put_u64_le(self.boot.map(|boot| boot.0).or(self.cluster.map(|cluster| cluster.0)).unwrap_or(0));
        bytes
    }

    /// Decodes the other side's hello, and checks that a node of `our_cluster` may talk to it.
    pub fn accept(
        bytes: &[u8],
        sender: &dyn Display,
        our_cluster: Option<ClusterId>,
    ) -> Result<Self, Broken> {
        if let Some(denial) = Denial::BEFORE_HELLO.into_iter().find(|denial| denial.encode() == bytes) {
            return Err(Broken::Denied(denial));
        }
        let mut bytes = bytes
            .strip_prefix(MAGIC)
            .ok_or_else(|| Error::Malformed("the other end does not speak Anabranch's protocol".into()))?;
        let version = bytes.get_u32_le();
        if version != PROTOCOL_VERSION {
            let what = format!("the protocol of {sender}");
            return Err(Error::WrongVersion { what, found: version, supported: PROTOCOL_VERSION }.into());
        }
        let (interval, id) = (bytes.get_u32_le(), bytes.get_u64_le());
        let heartbeat = Duration::from_millis((interval & INTERVAL_MASK).into());
        let names_caller = interval & NAMES_CALLER != 0 && id != 0;
        let boot = (interval & NAMES_BOOT != 0 && id != 0).then_some(BootId(id));
        let cluster = (boot.is_none() && id != 0).then_some(ClusterId(id));
        match (cluster, our_cluster) {
            (Some(found), Some(expected)) if found != expected => {
                Err(Error::WrongCluster { what: sender.to_string(), found, expected }.into())
            }
            _ => Ok(Self { heartbeat, cluster, boot, names_caller, is_from_node: interval & FROM_NODE != 0 }),
        }
    }
}
