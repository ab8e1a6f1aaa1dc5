//! Who a client is, and what it may do.

use std::fmt;
use std::str::FromStr;

use ring::digest::{Context, SHA256, digest};
use ring::rand::SystemRandom;
use serde::{Deserialize, Serialize};

use crate::{ClientName, Error, Result, StreamName, TokenId, WriterId, WriterName};

const SECRET_PREFIX: &str = "anb_";
/// Kafka's listeners keep every client's groups and offsets in such streams, so no right to a mere prefix reaches them.
const LISTENERS_PREFIX: &str = "kafka-listeners.";
/// Ends a grant's prefix that must be the whole name. No name has it, so to an earlier release that grant gives nothing.
const END_OF_NAME: char = '$';
const SECRET_BYTES: usize = 32;

/// A token as its bearer has it. It cannot be printed or encoded by accident.
#[derive(Clone)]
pub struct Secret(pub [u8; SECRET_BYTES]);

impl Secret {
    pub fn draw() -> Self {
        Self(ring::rand::generate(&SystemRandom::new()).expect("the system gives random bytes").expose())
    }

    /// A secret is random and long, so a quick hash without salt is enough.
    pub fn hash(&self) -> TokenHash {
        TokenHash(digest(&SHA256, &self.0).as_ref().try_into().expect("SHA-256 gives 32 bytes"))
    }

    /// Blanks out every token in a message, even one that is mistyped or cut short.
    pub fn redact(message: &str) -> String {
        let mut parts = message.split(SECRET_PREFIX);
        let start = parts.next().unwrap_or_default().to_owned();
        parts.fold(start, |text, part| {
            let rest = part.trim_start_matches(|it: char| it.is_ascii_alphanumeric());
            match part.len() - rest.len() >= SECRET_BYTES {
                true => text + SECRET_PREFIX + "[hidden]" + rest,
                false => text + SECRET_PREFIX + part,
            }
        })
    }

    pub fn reveal(&self) -> String {
        self.0.iter().fold(SECRET_PREFIX.into(), |text, byte| format!("{text}{byte:02x}"))
    }
}

impl FromStr for Secret {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = || {
            let digits = text.trim().strip_prefix(SECRET_PREFIX)?;
            let byte = |at| u8::from_str_radix(digits.get(at..at + 2)?, 16).ok();
            (0..digits.len()).step_by(2).map(byte).collect::<Option<Vec<_>>>()?.try_into().ok()
        };
        parse()
            .map(Self)
            .ok_or_else(|| Error::Denied(format!("a token is {SECRET_PREFIX} and 64 hex digits")))
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Secret(of token {})", self.hash().id())
    }
}

/// A token as the cluster has it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TokenHash([u8; 32]);

impl fmt::Debug for TokenHash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "TokenHash(of token {})", self.id())
    }
}

impl TokenHash {
    pub fn id(&self) -> TokenId {
        TokenId(u64::from_be_bytes(*self.0.first_chunk().expect("a hash is longer than an id")))
    }
}

/// `Admin` includes the others. Writing does not include reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Right {
    Read,
    Write,
    Admin,
    /// To see status and metrics, but no event. It is of use only for all streams.
    Monitor,
}

impl fmt::Display for Right {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Read => "read",
            Self::Write => "write",
            Self::Admin => "admin",
            Self::Monitor => "monitor",
        })
    }
}

/// A right to every stream whose name starts with `prefix`, or [to one stream](Grant::to_stream).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub right: Right,
    pub prefix: String,
}

impl Grant {
    /// A right to the stream of this name, and to no other.
    pub fn to_stream(right: Right, stream: &StreamName) -> Self {
        Self { right, prefix: format!("{stream}{END_OF_NAME}") }
    }

    /// The only stream that it covers, if it names one.
    pub fn stream(&self) -> Option<&str> {
        self.prefix.strip_suffix(END_OF_NAME)
    }

    fn covers(&self, stream: &str) -> bool {
        self.stream().map_or_else(|| stream.starts_with(&self.prefix), |only| stream == only)
    }

    fn names(&self, stream: &StreamName) -> bool {
        self.stream().unwrap_or(&self.prefix) == stream.as_str()
    }

    fn includes(&self, right: Right) -> bool {
        [right, Right::Admin].contains(&self.right)
    }
}

/// What a token stands for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Principal {
    pub client: ClientName,
    pub grants: Vec<Grant>,
}

impl Principal {
    /// Whether it has any right to the stream.
    pub fn sees(&self, stream: &StreamName) -> bool {
        if stream.as_changelog().is_some() {
            return self.may(Right::Read, stream) || self.may(Right::Monitor, stream);
        }
        self.grants.iter().any(|grant| grant.covers(stream.as_str()))
    }

    /// A group's changelog is open to whoever may use the group: its owner, and its sources' administrators. If it was
    /// made without an owner, a token that may write to it by its whole name stands for one.
    pub fn may(&self, right: Right, stream: &StreamName) -> bool {
        if stream.as_str().starts_with(LISTENERS_PREFIX) && right != Right::Monitor {
            return self.is_cluster_admin();
        }
        let Some(changelog) = stream.as_changelog() else { return self.is_granted(right, stream.as_str()) };
        let on_sources = |right| changelog.sources().all(|source| self.is_granted(right, source));
        let is_owner = match changelog.owner {
            Some(owner) => owner == self.client.as_str(),
            None => self.grants.iter().any(|it| it.includes(Right::Write) && it.names(stream)),
        };
        match right {
            Right::Read | Right::Write if is_owner => on_sources(Right::Read),
            Right::Monitor => on_sources(right),
            _ => on_sources(Right::Admin),
        }
    }

    fn is_granted(&self, right: Right, stream: &str) -> bool {
        self.grants.iter().any(|grant| grant.includes(right) && grant.covers(stream))
    }

    /// Whether it may read every stream that `former` may read, and has each of that one's `write` rights.
    pub fn may_replace(&self, former: &Self) -> bool {
        let has = |right, other: &Grant| {
            self.grants.iter().any(|own| {
                own.includes(right)
                    && match other.stream() {
                        // No wildcard names a group.
                        _ if other.prefix.starts_with("state~") => own.prefix == other.prefix,
                        Some(stream) => own.covers(stream),
                        None => own.stream().is_none() && other.prefix.starts_with(&own.prefix),
                    }
            })
        };
        former.grants.iter().all(|grant| match grant.right {
            Right::Read | Right::Admin => has(Right::Read, grant),
            Right::Write => has(Right::Write, grant),
            Right::Monitor => true,
        })
    }

    pub fn may_read_some_stream(&self) -> bool {
        self.grants.iter().any(|grant| grant.includes(Right::Read))
    }

    pub fn may_write_some_stream(&self) -> bool {
        self.grants.iter().any(|grant| grant.includes(Right::Write))
    }

    pub fn is_cluster_admin(&self) -> bool {
        self.may_everywhere(Right::Admin)
    }

    fn may_everywhere(&self, right: Right) -> bool {
        self.grants.iter().any(|grant| grant.includes(right) && grant.prefix.is_empty())
    }

    /// Errors do not name the stream, or counting through ids would list them all.
    pub fn require(&self, right: Right, stream: &StreamName) -> Result<()> {
        self.require_that(self.may(right, stream), format_args!("lacks the {right} right to the stream"))
    }

    pub fn require_sight(&self, stream: &StreamName) -> Result<()> {
        self.require_that(self.sees(stream), "has no right to the stream")
    }

    pub fn require_cluster_admin(&self) -> Result<()> {
        self.require_that(self.is_cluster_admin(), "lacks the admin right to all streams")
    }

    pub fn require_monitor(&self) -> Result<()> {
        self.require_that(self.may_everywhere(Right::Monitor), "lacks the monitor right")
    }

    /// For whatever makes the cluster hold something without naming a stream.
    pub fn require_some_events(&self) -> Result<()> {
        let allowed = self.grants.iter().any(|grant| grant.right != Right::Monitor);
        self.require_that(allowed, "may neither read nor write any stream")
    }

    /// Whether it may use a transaction of `owner`'s.
    pub fn acts_for(&self, owner: Option<&ClientName>) -> bool {
        owner == Some(&self.client) || self.is_cluster_admin()
    }

    pub fn require_that(&self, allowed: bool, or_else: impl fmt::Display) -> Result<()> {
        allowed.then_some(()).ok_or_else(|| Error::Denied(format!("this token of {} {or_else}", self.client)))
    }

    /// What the store calls this client's writer. No other client can find an id that gives the same.
    pub fn own_writer(&self, writer: WriterId) -> WriterId {
        match writer {
            WriterId::Anonymous(id) => WriterId::Anonymous(self.own_id(id)),
            WriterId::Named(name, generation) => WriterId::Named(self.own_writer_name(name), generation),
        }
    }

    pub fn own_writer_name(&self, name: WriterName) -> WriterName {
        WriterName(self.own_id(name.0))
    }

    /// What the controller calls this client's request, so that no other client can use its id first.
    pub fn own_nonce(&self, nonce: u64) -> u64 {
        u128::from_le_bytes(self.own_id(u128::from(nonce).to_le_bytes())) as u64
    }

    fn own_id(&self, id: [u8; 16]) -> [u8; 16] {
        let mut hash = Context::new(&SHA256);
        hash.update(&id);
        hash.update(self.client.as_str().as_bytes());
        *hash.finish().as_ref().first_chunk().expect("a hash is longer than an id")
    }
}

#[test]
fn no_wildcard_stands_for_a_right_that_names_a_group() {
    let writer = |prefix: &str| Principal {
        client: "ann".parse().unwrap(),
        grants: vec![Grant { right: Right::Write, prefix: prefix.into() }],
    };
    let former = writer("state~g~s");
    assert_eq!(["", "state~", "state~g~s"].map(|it| writer(it).may_replace(&former)), [false, false, true]);
}
