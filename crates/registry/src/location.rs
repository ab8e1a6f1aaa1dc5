//! Where the registry is, as an operator writes it.

use std::str::FromStr;
use std::sync::Arc;

use anabranch_model::{Address, Error, Result};
use anabranch_platform::Env;

use crate::{Backend, Registry, embedded};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Location {
    /// `host:port`.
    Embedded(Address),
}

impl Location {
    /// Nothing is dialled until the registry is used.
    pub fn connect(&self, env: &Env) -> Registry {
        Registry::new(env, self.backend(env))
    }

    pub fn backend(&self, env: &Env) -> Arc<dyn Backend> {
        match self {
            Self::Embedded(address) => Arc::new(embedded::Client::new(env, address.clone())),
        }
    }
}

impl FromStr for Location {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        text.parse().map(Self::Embedded)
    }
}
