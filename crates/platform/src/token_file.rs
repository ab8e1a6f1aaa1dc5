//! A client's token, which follows the file that it came from.
//!
//! The file is read when a token is needed, once a second at most, so an idle client does nothing. A replacement is on trial
//! until a host has accepted it. If the file holds no token, or one that is refused, the client goes on with the last that
//! was accepted, and logs a warning.
//!
//! Hosts keep anonymous writers' marks under the token that a client *first* used. So a client shows that one beside each
//! later one, or a write that it sent again after the change would be stored twice.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anabranch_model::{Error, Result, Secret, TokenId};
use parking_lot::Mutex;

use crate::{Env, text};

const READ_INTERVAL: Duration = Duration::from_secs(1);
/// Far more than a token takes in any encoding.
const MAX_FILE_BYTES: u64 = 64 << 10;

pub struct TokenFile {
    /// `None` for a pipe, which can be read only once.
    path: Option<PathBuf>,
    state: Mutex<State>,
}

/// The token that connections now show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TokenInUse {
    pub id: TokenId,
    /// How often it has changed. Connections that are older than the last change still have an earlier one.
    pub changes: u64,
}

struct State {
    token: Secret,
    in_use: TokenInUse,
    /// The first and the last that a host has accepted.
    accepted: Option<(Secret, Secret)>,
    /// What the file held when it was last read.
    found: Result<Secret>,
    next_read: Option<Instant>,
}

impl TokenFile {
    pub fn open(path: &Path) -> Result<Self> {
        let token = Self::read(path)?;
        let in_use = TokenInUse { id: token.hash().id(), changes: 0 };
        let state = State { found: Ok(token.clone()), token, in_use, accepted: None, next_read: None };
        Ok(Self { path: std::path::absolute(path).ok().filter(|path| path.is_file()), state: state.into() })
    }

    pub fn read(path: &Path) -> Result<Secret> {
        text::read_file(path).map_err(unreadable)?.parse()
    }

    pub fn in_use(&self, env: &Env) -> TokenInUse {
        let state = &mut *self.state.lock();
        // The first token is not replaced while it is on trial, since a host may have accepted it already.
        if state.accepted.is_some() && state.next_read <= Some(env.now()) {
            self.look(env, state);
        }
        state.in_use
    }

    /// What a new connection shows: the token, and the client's first if that was another.
    pub fn secrets(&self) -> (Secret, Option<Secret>) {
        let State { token, accepted, .. } = &*self.state.lock();
        (token.clone(), accepted.as_ref().map(|(first, _)| first).filter(|first| first.0 != token.0).cloned())
    }

    /// Gives whether the connection that showed it may be used.
    pub fn on_accepted(&self, shown: TokenInUse) -> bool {
        let State { token, in_use, accepted, .. } = &mut *self.state.lock();
        if shown == *in_use {
            accepted.get_or_insert_with(|| (token.clone(), token.clone())).1 = token.clone();
        }
        shown == *in_use
    }

    /// Gives whether there is another token to try.
    pub fn on_refused(&self, env: &Env, shown: TokenInUse, error: &Error) -> bool {
        let state = &mut *self.state.lock();
        self.look(env, state);
        let Some((_, last)) = state.accepted.clone().filter(|_| shown == state.in_use) else {
            return shown != state.in_use;
        };
        if last.0 != state.token.0 {
            self.warn(env, error);
            state.change_to(last);
            return true;
        }
        // Both are refused. The file's is the one to mend, so the next connection tries that.
        state.found.clone().into_iter().for_each(|found| state.change_to(found));
        false
    }

    fn look(&self, env: &Env, state: &mut State) {
        let Some(path) = &self.path else { return };
        state.next_read = Some(env.now() + READ_INTERVAL);
        let found = match path.metadata().map_err(unreadable) {
            Ok(file) if !file.is_file() || file.len() > MAX_FILE_BYTES => {
                Err(unreadable("it is no small file"))
            }
            exists => exists.and_then(|_| Self::read(path)),
        };
        if found.as_ref().map(|it| it.0) == state.found.as_ref().map(|it| it.0) {
            return;
        }
        match &found {
            Ok(token) => {
                tracing::info!(?path, token = %token.hash().id(), "the token's file has been replaced");
                state.change_to(token.clone());
            }
            Err(error) => self.warn(env, error),
        }
        state.found = found;
    }

    fn warn(&self, env: &Env, error: &Error) {
        env.count("token_file_unusable");
        let path = self.path.as_deref().unwrap_or(Path::new(""));
        tracing::warn!(?path, %error, "keeping the last token, since its replacement cannot be used");
    }
}

impl State {
    fn change_to(&mut self, token: Secret) {
        if token.0 != self.token.0 {
            self.in_use = TokenInUse { id: token.hash().id(), changes: self.in_use.changes + 1 };
            self.token = token;
        }
    }
}

/// The path is left out, in case it is a token given by mistake.
fn unreadable(reason: impl std::fmt::Display) -> Error {
    Error::Invalid(format!("cannot read the token's file: {reason}"))
}
