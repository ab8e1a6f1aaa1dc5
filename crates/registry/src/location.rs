//! Where the registry is, as an operator writes it.

use std::str::FromStr;
use std::sync::Arc;

use anabranch_model::{Address, Error, Result};
use anabranch_platform::Env;

use crate::{Backend, Registry, embedded, etcd};

const DEFAULT_ETCD_PREFIX: &str = "anabranch";

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Location {
    /// `host:port`.
    Embedded(Address),
    /// `etcd://host:port,host:port,host:port[/prefix]`. Clusters can share an etcd if their prefixes differ.
    Etcd { members: Vec<Address>, prefix: String },
}

impl Location {
    /// Nothing is dialled until the registry is used.
    pub fn connect(&self, env: &Env) -> Registry {
        Registry::new(env, self.backend(env))
    }

    pub fn backend(&self, env: &Env) -> Arc<dyn Backend> {
        match self {
            Self::Embedded(address) => Arc::new(embedded::Client::new(env, address.clone())),
            Self::Etcd { members, prefix } => Arc::new(etcd::Client::new(env, members, prefix)),
        }
    }
}

impl FromStr for Location {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let rest = match text.split_once("://") {
            None => return text.parse().map(Self::Embedded),
            Some(("etcd", rest)) => rest,
            Some(_) => {
                return Err(Error::Invalid(format!(
                    "{text:?} is neither host:port nor etcd://host:port,..."
                )));
            }
        };
        let (members, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        let prefix = Some(prefix.trim_matches('/')).filter(|prefix| !prefix.is_empty());
        if let Some(reserved) = prefix.and_then(etcd::reserved_part) {
            return Err(Error::Invalid(format!(
                "an etcd prefix must not have {reserved:?} as a later part, since it would lie among the keys of \
                 a cluster with a shorter prefix"
            )));
        }
        Ok(Self::Etcd {
            members: members.split(',').map(|it| it.trim().parse()).collect::<Result<_>>()?,
            prefix: prefix.unwrap_or(DEFAULT_ETCD_PREFIX).into(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_location_is_an_address_or_a_list_of_etcd_members() {
        let members = vec!["a:1".parse().unwrap(), "[::1]:2".parse().unwrap()];
        assert_eq!("a:1".parse(), Ok(Location::Embedded("a:1".parse().unwrap())));
        assert_eq!("etcd://a:1,[::1]:2/x/y/".parse(), Ok(Location::Etcd { members, prefix: "x/y".into() }));
        for bad in ["", "a", "a:1,b:2", "http://a:1", "etcd://", "etcd://a:1,", "etcd://a b:1"] {
            assert!(bad.parse::<Location>().is_err(), "{bad}");
        }
    }

    #[test]
    fn no_prefix_lies_among_the_keys_of_another() {
        for (prefix, is_valid) in
            [("x/keys/hosts", false), ("x/deleted", false), ("keys/x", true), ("x/y", true)]
        {
            assert_eq!(format!("etcd://a:1/{prefix}").parse::<Location>().is_ok(), is_valid, "{prefix}");
        }
    }
}
