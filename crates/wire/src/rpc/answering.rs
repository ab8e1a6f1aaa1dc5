//! Whom a server answers on one connection, and in which version of the protocol.

use std::sync::{Arc, OnceLock};

use anabranch_model::{Error, Result};
use anabranch_platform::ClusterLevel;
use anabranch_schema::Direction::{FromRelease, ToRelease};
use bytes::Bytes;

use super::Method;
use super::charge::Charge;
use super::frame::{CallId, Frame, Header, Kind};
use super::outbox::Head;
use super::session::Session;
use crate::access_log::{AccessLog, Who};
use crate::protocol::Translator;

pub(super) struct Answering {
    pub who: Who,
    pub log: Arc<AccessLog>,
    /// Set at the hello, for a caller of the last release.
    pub translator: OnceLock<&'static Translator>,
    /// Set at the hello, for a node of the same cluster.
    pub level: OnceLock<Arc<ClusterLevel>>,
}

impl Answering {
    pub fn new(who: Who, log: &Arc<AccessLog>) -> Self {
        Self { who, log: log.clone(), translator: OnceLock::new(), level: OnceLock::new() }
    }

    pub fn is_node(&self) -> bool {
        self.level.get().is_some()
    }

    /// Puts a request into today's version.
    pub fn receive(&self, Frame { header, head, body, .. }: &mut Frame) -> Result<()> {
        self.level.get().into_iter().for_each(|ours| ours.raise(header.level));
        let Some(translator) = self.translator.get() else { return Ok(()) };
        let malformed = |error: Error| Error::Malformed(format!("no request of the last release ({error})"));
        *head = translator.request(FromRelease, header.method, head.clone()).map_err(malformed)?;
        *body = translator.request_body(FromRelease, header.method, body.clone()).map_err(malformed)?;
        Ok(())
    }
}

impl Session {
    /// Gives the size of the frame. It fails, with nothing queued, for a reply that the caller could not take.
    pub fn push_reply(
        &self,
        (id, method): (CallId, Method),
        head: Head,
        body: &[Bytes],
        charge: Option<Charge>,
    ) -> Result<usize> {
        let level = self.answering.level.get().map(|level| level.get()).unwrap_or_default();
        let header = Header { level, ..Header::new(Kind::Reply, id) };
        let Some(translator) = self.answering.translator.get() else {
            return self.outbox.push_charged(header, head, body, charge);
        };
        let too_old =
            |what| Error::Invalid(format!("this program is too old to be told of {what}, so upgrade it"));
        let head = translator.reply(ToRelease, method, head.into_bytes()).map_err(too_old)?;
        self.outbox.push_charged(header, Head::Encoded(&head), body, charge)
    }

    pub fn push_error(&self, header: Header, error: &Error) {
        let pushed = match self.answering.translator.get() {
            Some(translator) => self.outbox.push(header, Head::Encoded(&translator.encode_error(error)), &[]),
            None => self.outbox.push(header, Head::Message(error), &[]),
        };
        // Only an error that quotes a huge request can be too large, and then the reason is enough.
        if let Err(too_large) = pushed {
            self.push_error(header, &too_large);
        }
    }
}
