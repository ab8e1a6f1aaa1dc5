//! Tells a client's [`TokenFile`] what a server has made of the token that one connection showed.

use std::io;

use anabranch_model::Error;
use anabranch_platform::{Env, TokenFile, TokenInUse};

use super::hello::Denial;
use super::inbox::Broken;

/// It does nothing unless the caller's token comes from a file.
pub(super) struct ShownToken<'a> {
    env: &'a Env,
    shown: Option<(&'a TokenFile, TokenInUse)>,
}

impl<'a> ShownToken<'a> {
    /// Take it before connecting.
    pub fn of(env: &'a Env) -> Self {
        let file = env.tls_layer().and_then(|layer| layer.token_file());
        Self { env, shown: file.map(|file| (file, file.in_use(env))) }
    }

    /// If it changed during the handshake, no one knows which was shown.
    pub fn require_unchanged(&self) -> io::Result<()> {
        require(self.shown.is_none_or(|(file, token)| file.in_use(self.env) == token))
    }

    pub fn on_accepted(&self) -> io::Result<()> {
        require(self.shown.is_none_or(|(file, token)| file.on_accepted(token)))
    }

    /// A denial is not final while there is another token to try.
    pub fn on_failure(&self, broken: Broken) -> Broken {
        match (&broken, self.shown) {
            (Broken::Denied(denial @ (Denial::BadToken | Denial::OtherClient)), Some((file, token)))
                if file.on_refused(self.env, token, &denial.error()) =>
            {
                Error::Unavailable(format!("{denial}, but there is another")).into()
            }
            _ => broken,
        }
    }
}

fn require(is_unchanged: bool) -> io::Result<()> {
    is_unchanged.then_some(()).ok_or_else(|| io::Error::other("the token was replaced meanwhile"))
}
