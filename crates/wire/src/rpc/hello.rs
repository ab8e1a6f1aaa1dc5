//! The first bytes in each direction, which keep strangers, other versions and other clusters out.
//!
//! ```text
//! caller:  "anabrnch" | version u8 | release 3 | heartbeat interval in ms u32 | cluster u64, or 0 for any
//! server:  "anabrnch" | version u8 | zeros 3   | release 3 | flags u8         | cluster u64, or 0 for any
//! ```
//!
//! A cluster that is restored from a backup has the original's id, and its registry has the original's addresses. So a
//! node that calls another names the boot that it means in place of the cluster, and sets the interval's top bit. It also
//! sets the next bit, and adds its own boot u64 and the revision u64 of its [`Registration`](super::Registration). The bit
//! after that is set by every node, so that a server without security can keep room and time for nodes.
//!
//! Each side names its own version, and sets the fourth bit if it speaks the one before too. A caller sends its calls
//! straight behind its hello. An older server passes over those, and the caller sends them again once it has heard why.
//!
//! A server greets before it has heard the caller, and a caller of 0.3.0 accepts no version but the next after its own. So a
//! server that speaks three versions names the middle one, and its flags' lowest two bits count the later ones.
//!
//! This layout must never change, so that any two builds can tell each other that they differ.
//!
//! A server that will not talk to the caller sends a [`Denial`], having read none of its calls.

use std::fmt::Display;
use std::time::Duration;

use anabranch_model::{BootId, ClusterId, Error, ReleaseNumber, Result, formats};
use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};

use super::inbox::Broken;
use crate::calls::tokens::BAD_TOKEN;
use crate::protocol::Protocol;

pub const PROTOCOL_VERSION: u32 = formats::PROTOCOL.version as u32;
const MAGIC: &[u8; 8] = b"anabrnch";
const NAMES_BOOT: u32 = 1 << 31;
const NAMES_CALLER: u32 = 1 << 30;
const FROM_NODE: u32 = 1 << 29;
const SPEAKS_PREVIOUS: u32 = 1 << 28;
const INTERVAL_MASK: u32 = SPEAKS_PREVIOUS - 1;
const SERVERS_FLAGS_AT: usize = 15;
const LATER_VERSIONS_MASK: u8 = 0b11;

/// Why a server will not talk to a caller. It has read none of the caller's calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
pub(super) enum Denial {
    #[strum(
        to_string = "the cluster is secure; give a client ANABRANCH_CA and ANABRANCH_TOKEN_FILE, or a node --certs"
    )]
    NoCredentials,
    #[strum(to_string = "the token is unknown, or has been revoked, or has expired, or is suspended")]
    BadToken,
    #[strum(to_string = "this node serves only other nodes; connect to a host")]
    NodesOnly,
    #[strum(
        to_string = "the host is full, for lack of open files or of memory, or this client is at its quota of connections to it"
    )]
    TooManyConnections,
    #[strum(to_string = "it is not the process that the registry names")]
    OtherBoot,
    #[strum(
        to_string = "it does not know this node: it has lost the registry, or one of the two is in a copy"
    )]
    OtherRegistry,
    #[strum(to_string = "the token is not of the same client as the one that this process began with")]
    OtherClient,
}

impl Denial {
    /// Those that are sent in place of the server's hello. The others follow it, in a frame.
    pub const BEFORE_HELLO: [Self; 5] =
        [Self::NoCredentials, Self::BadToken, Self::NodesOnly, Self::TooManyConnections, Self::OtherClient];

    pub fn encode(self) -> [u8; Hello::BYTES] {
        let mut bytes = *b"anabranch denies access_";
        bytes[Hello::BYTES - 1] = self as u8;
        bytes
    }

    /// Whether every node of the cluster would say the same. If not, the caller should go elsewhere, as it would if no one
    /// answered.
    pub fn is_final(self) -> bool {
        matches!(self, Self::NoCredentials | Self::BadToken | Self::OtherClient)
    }

    pub fn error(self) -> Error {
        match self {
            Self::BadToken => Error::Denied(BAD_TOKEN.into()),
            Self::NoCredentials | Self::NodesOnly | Self::OtherClient => Error::Denied(self.to_string()),
            Self::TooManyConnections | Self::OtherBoot | Self::OtherRegistry => {
                Error::Unavailable(self.to_string())
            }
        }
    }
}

pub(super) struct Hello {
    /// The newest that its sender speaks.
    pub version: u8,
    pub oldest_version: u8,
    /// A caller's.
    pub release: ReleaseNumber,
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

    /// It names no boot, and asks for no heartbeats.
    pub fn new(protocol: Protocol, release: ReleaseNumber, cluster: Option<ClusterId>) -> Self {
        Self {
            version: protocol.version,
            oldest_version: protocol.oldest_version(),
            release,
            heartbeat: Duration::ZERO,
            cluster,
            boot: None,
            names_caller: false,
            is_from_node: false,
        }
    }

    /// Release 0.1.0 takes the zeros for part of the version, which it shows to its user.
    pub fn encode_as_server(&self) -> Vec<u8> {
        let named = self.version.min(self.oldest_version + 1);
        let mut bytes = Self { version: named, ..*self }.encode();
        bytes[MAGIC.len() + 1..][..6].rotate_left(3);
        bytes[SERVERS_FLAGS_AT] |= self.version - named;
        bytes
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = MAGIC.to_vec();
        bytes.put_u8(self.version);
        bytes.put_slice(&self.release.to_bytes());
        let heartbeat_ms = self.heartbeat.as_millis().min(u128::from(INTERVAL_MASK)) as u32;
        let names_caller = if self.names_caller { NAMES_CALLER } else { 0 };
        let from_node = if self.is_from_node { FROM_NODE } else { 0 };
        let previous = if self.oldest_version < self.version { SPEAKS_PREVIOUS } else { 0 };
        bytes.put_u32_le(
            heartbeat_ms | self.boot.map_or(0, |_| NAMES_BOOT) | names_caller | from_node | previous,
        );
        bytes.put_u64_le(self.boot.map(|boot| boot.0).or(self.cluster.map(|cluster| cluster.0)).unwrap_or(0));
        bytes
    }

    pub fn from_caller(bytes: &[u8], ours: Protocol, our_cluster: Option<ClusterId>) -> Result<Self, Broken> {
        Self::accept(bytes, 0, &"the caller", ours, our_cluster)
    }

    pub fn from_server(
        bytes: &[u8],
        server: &dyn Display,
        ours: Protocol,
        our_cluster: Option<ClusterId>,
    ) -> Result<Self, Broken> {
        Self::accept(bytes, bytes[SERVERS_FLAGS_AT] & LATER_VERSIONS_MASK, server, ours, our_cluster)
    }

    /// Decodes the other side's hello, and checks that a node of `our_cluster` may talk to it.
    fn accept(
        bytes: &[u8],
        later_versions: u8,
        sender: &dyn Display,
        ours: Protocol,
        our_cluster: Option<ClusterId>,
    ) -> Result<Self, Broken> {
        if let Some(denial) = Denial::BEFORE_HELLO.into_iter().find(|denial| denial.encode() == bytes) {
            return Err(Broken::Denied(denial));
        }
        let mut bytes = bytes
            .strip_prefix(MAGIC)
            .ok_or_else(|| Error::Malformed("the other end does not speak Anabranch's protocol".into()))?;
        let [version, release @ ..] = bytes.get_u32_le().to_le_bytes();
        let (interval, id) = (bytes.get_u32_le(), bytes.get_u64_le());
        let release = ReleaseNumber::from_bytes(release);
        let oldest_version = version.saturating_sub(u8::from(interval & SPEAKS_PREVIOUS != 0));
        let version = version.saturating_add(later_versions);
        if version.min(ours.version) < oldest_version.max(ours.oldest_version()) {
            let (what, found) = (format!("the protocol of {sender}"), version.into());
            return Err(Error::WrongVersion { what, found, supported: ours.version.into() }.into());
        }
        let heartbeat = Duration::from_millis((interval & INTERVAL_MASK).into());
        let names_caller = interval & NAMES_CALLER != 0 && id != 0;
        let boot = (interval & NAMES_BOOT != 0 && id != 0).then_some(BootId(id));
        let cluster = (boot.is_none() && id != 0).then_some(ClusterId(id));
        match (cluster, our_cluster) {
            (Some(found), Some(expected)) if found != expected => {
                Err(Error::WrongCluster { what: sender.to_string(), found, expected }.into())
            }
            _ => Ok(Self {
                version,
                oldest_version,
                release,
                heartbeat,
                cluster,
                boot,
                names_caller,
                is_from_node: interval & FROM_NODE != 0,
            }),
        }
    }
}
