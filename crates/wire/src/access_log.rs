//! Logs administrative calls and denials, with who made them, under the target `access`.
//!
//! Anyone who can reach a node can be denied as often as they like, and a line is written on the thread that serves everyone.
//! So each caller gets only so many lines in a period, as do all together, and the rest are counted in one line at its end.
//! An administrative call that has succeeded, or may have, is always logged, so no flood can hide one.
//!
//! Whatever a caller chose is quoted and escaped, so it cannot pass for a line or a field of its own.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Write};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_model::{ClientName, Error, ErrorKind, TokenId};
use anabranch_platform::Env;
use parking_lot::Mutex;

pub const PERIOD: Duration = Duration::from_secs(10);
pub const LINES_PER_CALLER: u64 = 100;
pub const LINES_IN_ALL: u64 = 1000;
/// Further callers in a period are counted as one.
const MAX_CALLERS: usize = 1000;
const MAX_TEXT_BYTES: usize = 1 << 10;

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Who {
    pub address: Option<IpAddr>,
    pub token: Option<TokenId>,
    /// Known only if the token is genuine.
    pub client: Option<ClientName>,
    /// It has shown a node's certificate.
    pub has_certificate: bool,
}

macro_rules! line {
    ($level:ident, $who:expr, $($rest:tt)*) => {
        tracing::$level!(
            target: "access",
            client = $who.client.as_ref().map(ClientName::as_str),
            token = $who.token.map(display),
            certificate = $who.has_certificate.then_some(true),
            address = $who.address.map(display),
            $($rest)*
        )
    };
}

#[derive(Clone)]
pub struct AccessLog {
    env: Env,
    period: Arc<Mutex<Period>>,
}

#[derive(Default)]
struct Period {
    end: Option<Instant>,
    lines: u64,
    callers: BTreeMap<Who, Counts>,
    has_left_any_out: bool,
}

#[derive(Default)]
struct Counts {
    lines: u64,
    left_out: u64,
}

impl AccessLog {
    pub fn new(env: &Env) -> Self {
        Self { env: env.clone(), period: Arc::default() }
    }

    /// Neither text is made unless it is logged.
    pub fn denied(&self, who: &Who, what: impl Display, why: impl Display) {
        self.env.count("access_denied");
        if self.take_line(who) {
            line!(warn, who, request = clip(what), reason = clip(why), "denied");
        }
    }

    /// For a change that has passed every check, and is about to be made.
    pub fn allowed(&self, who: &Who, what: impl Display) {
        self.env.count("access_change_logged");
        line!(info, who, request = clip(what), "allowed");
    }

    /// It comes before the call is acted on, since the node may not live to log the outcome.
    pub(crate) fn requested(&self, who: &Who, request: &str) {
        if self.take_line(who) {
            line!(info, who, request, "requested");
        }
    }

    pub(crate) fn ended(&self, who: &Who, request: &str, error: Option<&Error>) {
        match error {
            None => line!(info, who, request, "done"),
            Some(error @ Error::Denied(_)) => self.denied(who, request, error),
            Some(error) if error.kind() == ErrorKind::Unknown => {
                line!(warn, who, request, reason = clip(error), "outcome unknown");
            }
            Some(error) if self.take_line(who) => line!(info, who, request, reason = clip(error), "failed"),
            Some(_) => {}
        }
    }

    fn take_line(&self, who: &Who) -> bool {
        let (now, period) = (self.env.now(), &mut *self.period.lock());
        if period.end <= Some(now) && !period.has_left_any_out {
            *period = Period { end: Some(now + PERIOD), ..Period::default() };
        }
        // A token that no one has vouched for costs nothing to make up.
        let mut who =
            Who { token: who.token.filter(|_| who.client.is_some() || who.address.is_none()), ..who.clone() };
        if period.callers.len() >= MAX_CALLERS && !period.callers.contains_key(&who) {
            who = Who::default();
        }
        let counts = period.callers.entry(who).or_default();
        if counts.lines < LINES_PER_CALLER && period.lines < LINES_IN_ALL {
            (counts.lines, period.lines) = (counts.lines + 1, period.lines + 1);
            return true;
        }
        counts.left_out += 1;
        if !std::mem::replace(&mut period.has_left_any_out, true) {
            self.env.spawn(self.clone().sum_up(period.end.unwrap_or(now))).detach();
        }
        false
    }

    async fn sum_up(self, at: Instant) {
        self.env.sleep_until(at).await;
        let Period { callers, .. } = std::mem::take(&mut *self.period.lock());
        for (who, Counts { left_out, .. }) in callers.into_iter().filter(|(_, it)| it.left_out > 0) {
            line!(warn, who, left_out, "too many denials or requests to log each");
            tokio::task::yield_now().await;
        }
    }
}

fn clip(text: impl Display) -> String {
    let mut clipped = Clipped::default();
    write!(clipped, "{text}").ok();
    clipped.0
}

/// Stops whatever is writing to it, once it is full.
#[derive(Default)]
pub(crate) struct Clipped(pub String);

impl Write for Clipped {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        let fits = text.floor_char_boundary(MAX_TEXT_BYTES.saturating_sub(self.0.len()));
        self.0.push_str(&text[..fits]);
        if fits == text.len() {
            return Ok(());
        }
        self.0.push('…');
        Err(fmt::Error)
    }
}
