//! Where the registry is, as an operator writes it.

use std::str::FromStr;
use std::sync::Arc;

use anabranch_model::{Address, Error, Result, Zone};
use anabranch_platform::Env;

use crate::{Backend, Registry, embedded, etcd};

const DEFAULT_ETCD_PREFIX: &str = "anabranch";

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Location {
    /// `host:port`.
    Embedded(Address),
    /// `etcd://host:port,host:port,host:port[/prefix]`. Clusters can share an etcd if their prefixes differ.
    /// A member that is written `zone=host:port` is the one that the nodes of that zone use.
    Etcd { members: Vec<(Option<Zone>, Address)>, prefix: String },
}

impl Location {
    /// Nothing is dialled until the registry is used.
    pub fn connect(&self, env: &Env) -> Registry {
        self.connect_from(env, None)
    }

    /// As [`Location::connect`], for a node in `zone`.
    pub fn connect_from(&self, env: &Env, zone: Option<&Zone>) -> Registry {
        Registry::new(env, self.backend_from(env, zone))
    }

    pub fn backend(&self, env: &Env) -> Arc<dyn Backend> {
        self.backend_from(env, None)
    }

    pub fn backend_from(&self, env: &Env, zone: Option<&Zone>) -> Arc<dyn Backend> {
        match self {
            Self::Embedded(address) => Arc::new(embedded::Client::new(env, address.clone())),
            Self::Etcd { members, prefix } => {
                let addresses = Vec::from_iter(members.iter().map(|(_, address)| address.clone()));
                let near = Vec::from_iter(
                    (0..members.len()).filter(|it| zone.is_some() && members[*it].0.as_ref() == zone),
                );
                let home = (!near.is_empty()).then(|| near[env.random() as usize % near.len()]);
                Arc::new(etcd::Client::new(env, &addresses, home, prefix))
            }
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
        let member = |text: &str| match text.split_once('=') {
            Some((zone, address)) => Ok((Some(zone.trim().parse()?), address.trim().parse()?)),
            None => Ok((None, text.trim().parse()?)),
        };
        Ok(Self::Etcd {
            members: members.split(',').map(member).collect::<Result<_>>()?,
            prefix: prefix.unwrap_or(DEFAULT_ETCD_PREFIX).into(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_location_is_an_address_or_a_list_of_etcd_members() {
        let members = vec![(None, "a:1".parse().unwrap()), ("z".parse().ok(), "[::1]:2".parse().unwrap())];
        assert_eq!("a:1".parse(), Ok(Location::Embedded("a:1".parse().unwrap())));
        assert_eq!("etcd://a:1,z=[::1]:2/x/y/".parse(), Ok(Location::Etcd { members, prefix: "x/y".into() }));
        for bad in [
            "",
            "a",
            "a:1,b:2",
            "http://a:1",
            "etcd://",
            "etcd://a:1,",
            "etcd://a b:1",
            "etcd://=a:1",
            "etcd://z=",
        ] {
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
