//! The versions of the protocol that a build speaks: its own, and those of the releases whose programs it still serves.
//!
//! Two programs talk in the older one's version, and the newer one translates at its edge. So all other code sees only
//! today's types. A message that the older version cannot hold is refused, and is never sent in part.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::LazyLock;

use anabranch_model::formats::{LEVEL, PROTOCOL};
use anabranch_model::{Error, ErrorKind, Level, Result, codec};
use anabranch_schema::{Changes, Direction, Migration, Root};
use bytes::Bytes;
use serde::de::DeserializeOwned;

use crate::calls::control::{ControlCall, OnBehalfOf};
use crate::datagram::Datagram;
use crate::rpc::{Call, CallVisitor, Method, Service};

#[derive(Clone, Copy)]
pub struct Protocol {
    pub version: u8,
    /// For the version before, the one before that, and so on.
    pub earlier: &'static [&'static LazyLock<Translator>],
}

impl Protocol {
    pub fn of_this_build() -> Self {
        Self { version: PROTOCOL.version, earlier: crate::migration::RELEASED }
    }

    pub fn oldest_version(self) -> u8 {
        self.version - self.earlier.len() as u8
    }

    /// The version that every node of a cluster at this level speaks.
    pub fn version_at(self, level: Level) -> u8 {
        let in_use = self.earlier.iter().take_while(|it| level < LEVEL && it.migration.is_written_at(level));
        self.version - in_use.count() as u8
    }

    /// `None` for its own version, and for one that it does not speak.
    pub(crate) fn translator(self, version: u8) -> Option<&'static Translator> {
        let age = (self.version - 1).checked_sub(version)?;
        self.earlier.get(usize::from(age)).map(|it| LazyLock::force(it))
    }

    /// `None` for its own version.
    fn migration_for(self, version: u8) -> Result<Option<&'static Migration>> {
        match self.translator(version) {
            Some(translator) => Ok(Some(&translator.migration)),
            None => PROTOCOL.require(version).map(|()| None),
        }
    }

    /// Takes a value of any of its versions off the front of `bytes`.
    pub(crate) fn decode_next<T: DeserializeOwned>(self, version: u8, bytes: &mut &[u8]) -> Result<T> {
        match self.migration_for(version)? {
            Some(migration) if !migration.root_of::<T>()?.is_unchanged => migration.decode_next(bytes),
            _ => codec::decode_next(bytes),
        }
    }

    /// Puts the `T` at the front of `bytes` into that version. What follows it stays as it is.
    pub(crate) fn rewrite<T>(self, version: u8, bytes: &[u8]) -> Result<Cow<'_, [u8]>> {
        let Some(migration) = self.migration_for(version)? else { return Ok(bytes.into()) };
        migration.convert(migration.root_of::<T>()?, Direction::ToRelease, bytes).map(Cow::Owned)
    }
}

/// Converts messages between today's version and an earlier one.
pub struct Translator {
    migration: Migration,
    /// Where the released schema has each call's number. Its request and its reply follow that.
    calls: BTreeMap<(u8, u8), usize>,
}

/// Matches today's calls with the released ones of the same numbers.
pub struct CallMatcher {
    changes: Changes,
    calls: BTreeMap<(u8, u8), usize>,
}

impl CallVisitor for CallMatcher {
    fn visit<C: Call>(&mut self) {
        let number = (C::METHOD.service, C::METHOD.call);
        if let Some(item) = self.changes.find_sample(number).filter(|item| !self.changes.is_ignored(item + 1))
        {
            self.changes.reads_item::<C>(item + 1);
            self.changes.reads_item::<C::Reply>(item + 2);
            self.calls.insert(number, item);
        }
    }
}

/// A schema has each call's numbers as a sample, such as `(5, 24)`.
fn method_in(sample: &str) -> Option<Method> {
    let (service, call) = sample.strip_prefix('(')?.strip_suffix(')')?.split_once(", ")?;
    Some(Method { service: service.parse().ok()?, call: call.parse().ok()? })
}

impl Translator {
    /// For the protocol of the release that runs at `level`. A retired call is refused in either direction.
    pub fn new(mut changes: Changes, level: Level, is_retired: fn(Method) -> bool) -> Self {
        for (item, sample) in changes.samples() {
            if method_in(&sample).is_some_and(is_retired) {
                changes.ignores_item(item + 1);
                changes.ignores_item(item + 2);
            }
        }
        let changes = changes
            .reads::<OnBehalfOf>("OnBehalfOf")
            .reads::<Datagram>("Datagram")
            .ignores("PieceId")
            .ignores("Denial");
        Self::of_calls(changes, level, crate::calls::visit_all)
    }

    pub fn of_calls(changes: Changes, level: Level, visit_calls: fn(&mut CallMatcher)) -> Self {
        let mut matcher = CallMatcher { changes: changes.reads::<Error>("Error"), calls: BTreeMap::new() };
        visit_calls(&mut matcher);
        Self { migration: matcher.changes.build_reversible(level), calls: matcher.calls }
    }

    pub(crate) fn request(&self, direction: Direction, method: Method, head: Bytes) -> Result<Bytes> {
        self.convert(self.root_of_call(method, 1)?, direction, head)
    }

    pub(crate) fn reply(&self, direction: Direction, method: Method, head: Bytes) -> Result<Bytes> {
        self.convert(self.root_of_call(method, 2)?, direction, head)
    }

    /// Only the body of a call for the controller is a message. Any other is events, or an id.
    pub(crate) fn request_body(&self, direction: Direction, method: Method, body: Bytes) -> Result<Bytes> {
        if method.service != ControlCall::NUMBER || body.is_empty() {
            return Ok(body);
        }
        self.convert(self.migration.root_of::<OnBehalfOf>()?, direction, body)
    }

    pub(crate) fn decode_error(&self, head: &[u8]) -> Result<Error> {
        self.migration.decode(head)
    }

    /// An error that the release lacks becomes one that means the same for the caller, with the same words.
    pub(crate) fn encode_error(&self, error: &Error) -> Bytes {
        let encode = |error: &Error| {
            let mut head = Vec::new();
            self.migration.encode_into(error, &mut head).map(|()| head.into())
        };
        let stand_in = || match (error.kind(), error.is_refusal()) {
            (ErrorKind::NotApplied, _) => Error::Unavailable(error.reason()),
            (ErrorKind::Refused, _) => Error::Invalid(error.reason()),
            (ErrorKind::Unknown, false) => Error::Interrupted(error.reason()),
            (ErrorKind::Unknown, true) => Error::Overtaken(error.reason()),
        };
        encode(error).or_else(|_| encode(&stand_in())).expect("every release has these errors")
    }

    fn root_of_call(&self, Method { service, call }: Method, part: usize) -> Result<Root> {
        let item = self.calls.get(&(service, call));
        let item = item.ok_or_else(|| Error::Invalid(format!("call {service}.{call}")))?;
        Ok(self.migration.root_at(item + part))
    }

    fn convert(&self, root: Root, direction: Direction, bytes: Bytes) -> Result<Bytes> {
        if root.is_unchanged {
            Ok(bytes)
        } else {
            self.migration.convert(root, direction, &bytes).map(Bytes::from)
        }
    }
}
