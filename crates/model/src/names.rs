//! Names that people choose. Each is checked where it is made, so holding one proves it valid.

use std::fmt;
use std::net::Ipv6Addr;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{ChangelogName, Checksum, Error, Result};

const MAX_NAME_BYTES: usize = 200;
/// As in Kafka.
const MAX_TOPIC_NAME_BYTES: usize = 249;
const MAX_HOST_BYTES: usize = 253;

macro_rules! name {
    ($(#[$doc:meta])* $name:ident, $what:literal, $check:ident) => {
        $(#[$doc])*
        #[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(try_from = "String")]
        pub struct $name(Arc<str>);

        impl $name {
            pub fn as_str(&self) -> &str {
                &self.0
            }
        }

        impl FromStr for $name {
            type Err = Error;
            fn from_str(text: &str) -> Result<Self> {
                $check(text).map_err(|rule| Error::Invalid(format!("{text:?} is not a valid {}: {rule}", $what)))?;
                Ok(Self(text.into()))
            }
        }

        impl TryFrom<String> for $name {
            type Error = Error;
            fn try_from(text: String) -> Result<Self> {
                text.parse()
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

name!(
    /// One that a user has chosen, or a [`ChangelogName`].
    StreamName,
    "stream name",
    check_stream_name
);
name!(
    /// Whom a token is for. Writer names, transactions and groups belong to a client, whichever token it uses.
    ClientName,
    "client name",
    check_name
);
name!(GroupName, "group name", check_name);
name!(PartName, "part name", check_name);
name!(
    /// A member that joins a group under a name already in it replaces the earlier one.
    MemberName,
    "member name",
    check_name
);
name!(
    /// Unique among the nodes of one role, and kept across restarts.
    NodeName,
    "node name",
    check_name
);
name!(
    /// What fails together. No two copies of a ledger share a machine.
    Machine,
    "machine name",
    check_name
);
name!(
    /// Machines that may all fail at once, such as a cloud's availability zone or a rack.
    Zone,
    "zone name",
    check_name
);
name!(
    /// `host:port`.
    Address,
    "address",
    check_address
);

impl StreamName {
    /// Fails if only a topic can have it. Any other stream's name may become part of a changelog's.
    pub fn require_plain(&self) -> Result<()> {
        let rule = self.as_changelog().map_or_else(|| check_name(&self.0), |_| Ok(()));
        rule.map_err(|rule| Error::Invalid(format!("{:?} is not a valid stream name: {rule}", self.0)))
    }

    /// A client of release 0.3.0 could not read a list that had a name which only a topic can have. So it is shown another.
    pub fn for_older_clients(&self) -> Self {
        let stand_in = || format!("topic-{:08x}-{self:.150}", Checksum::of(self.0.as_bytes()).0).into();
        self.require_plain().map_or_else(|_| Self(stand_in()), |()| self.clone())
    }
}

impl Address {
    /// Without the brackets of an IPv6 address.
    pub fn host(&self) -> &str {
        self.0.rsplit_once(':').expect("an address is host:port").0.trim_matches(['[', ']'])
    }
}

fn check_stream_name(text: &str) -> Result<(), &'static str> {
    match ChangelogName::split(text) {
        Some(changelog) if changelog.sources().count() <= crate::MAX_SOURCES => {
            changelog.sources().chain([changelog.group]).chain(changelog.owner).try_for_each(check_name)
        }
        _ if is_name(text, MAX_TOPIC_NAME_BYTES, "_") => Ok(()),
        _ => Err(
            "use 1 to 200 letters, digits, '.', '_' or '-', starting with a letter or a digit. A topic's can have \
                  249, and start with '_'",
        ),
    }
}

fn is_name(text: &str, most_bytes: usize, other_starts: &str) -> bool {
    text.len() <= most_bytes
        && text.starts_with(|c: char| c.is_ascii_alphanumeric() || other_starts.contains(c))
        && text.chars().all(|c| c.is_ascii_alphanumeric() || "._-".contains(c))
}

fn check_name(text: &str) -> Result<(), &'static str> {
    is_name(text, MAX_NAME_BYTES, "")
        .then_some(())
        .ok_or("use 1 to 200 letters, digits, '.', '_' or '-', starting with a letter or a digit")
}

fn check_address(text: &str) -> Result<(), &'static str> {
    let is_host = |host: &str| {
        let is_name =
            !host.is_empty() && host.chars().all(|c| c.is_ascii_alphanumeric() || "._-".contains(c));
        let ipv6 = host.strip_prefix('[').and_then(|host| host.strip_suffix(']'));
        ipv6.map_or(is_name && host.len() <= MAX_HOST_BYTES, |ipv6| ipv6.parse::<Ipv6Addr>().is_ok())
    };
    let is_port = |port: &str| port.parse::<u16>().is_ok_and(|number| number.to_string() == port);
    let valid = text.rsplit_once(':').is_some_and(|(host, port)| is_host(host) && is_port(port));
    valid.then_some(()).ok_or("write it as host:port")
}

#[test]
fn an_older_client_is_shown_a_name_that_it_accepts() {
    for (name, stays) in [("orders", true), ("_orders", false), (&"x".repeat(249), false)] {
        let shown = name.parse::<StreamName>().unwrap().for_older_clients();
        assert_eq!((check_name(shown.as_str()), shown.as_str() == name), (Ok(()), stays));
    }
}
