//! The version of the protocol that a caller speaks on one connection.
//!
//! Calls leave before the server's hello has come, which saves every connection a round trip. So a caller that could meet an
//! older server keeps them until then. Such a server acts on none of them, and they are sent again in order, in its version.

use anabranch_model::{Build, Result, codec};
use anabranch_platform::not_finalised;
use anabranch_schema::Direction::{FromRelease, ToRelease};
use bytes::Bytes;

use super::Method;
use super::frame::{Frame, Header, Kind};
use super::outbox::{Head, Outbox};
use crate::protocol::{Protocol, Translator};

type SentCall = (Header, Bytes, Vec<Bytes>);

#[derive(Default)]
pub(super) enum CallingVersion {
    /// A newer server translates by itself.
    #[default]
    Own,
    Unknown(Vec<SentCall>),
    Previous(&'static Translator),
}

impl CallingVersion {
    /// Also gives what its hello offers, which goes back one version at most. A test can pose as an earlier release's
    /// build, which has only that version.
    pub fn new(protocol: Protocol, build: Build) -> (Self, Protocol) {
        let version = protocol.version_at(build.level);
        match (protocol.translator(version), protocol.earlier) {
            (Some(posed), _) => (Self::Previous(posed), Protocol { version, earlier: &[] }),
            (None, []) => (Self::Own, protocol),
            (None, earlier) => (Self::Unknown(Vec::new()), Protocol { version, earlier: &earlier[..1] }),
        }
    }

    /// Gives the calls that the server has passed over.
    pub fn agree(&mut self, ours: Protocol, servers_version: u8) -> Vec<SentCall> {
        if matches!(self, Self::Previous(_)) {
            return Vec::new();
        }
        let previous = ours.translator(servers_version);
        match std::mem::replace(self, previous.map_or(Self::Own, Self::Previous)) {
            Self::Unknown(sent) if previous.is_some() => sent,
            _ => Vec::new(),
        }
    }

    pub fn send(&mut self, outbox: &Outbox, header: Header, head: Head, body: &[Bytes]) -> Result<()> {
        match self {
            Self::Own => outbox.push(header, head, body),
            Self::Unknown(sent) => {
                let head = head.into_bytes();
                outbox
                    .push(header, Head::Encoded(&head), body)
                    .inspect(|_| sent.push((header, head, body.into())))
            }
            Self::Previous(translator) => {
                let head =
                    translator.request(ToRelease, header.method, head.into_bytes()).map_err(not_finalised)?;
                let body =
                    body.iter().map(|part| translator.request_body(ToRelease, header.method, part.clone()));
                let body = body.collect::<Result<Vec<_>>>().map_err(not_finalised)?;
                outbox.push(Header { is_translated: true, ..header }, Head::Encoded(&head), &body)
            }
        }
        .map(drop)
    }

    /// Puts a frame from the server into today's version. `method` gives `None` if no call awaits it.
    pub fn receive(&self, frame: &mut Frame, method: impl FnOnce() -> Option<Method>) -> Result<()> {
        let Self::Previous(translator) = self else { return Ok(()) };
        frame.head = match (frame.header.kind, method()) {
            (Kind::Reply, Some(method)) => translator.reply(FromRelease, method, frame.head.clone())?,
            (Kind::Failure | Kind::Goodbye, _) => {
                codec::encode(&translator.decode_error(&frame.head)?).into()
            }
            _ => return Ok(()),
        };
        Ok(())
    }
}
