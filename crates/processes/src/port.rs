//! Ports that stay free while their server is down, so that it can come back on the same one.

use std::net::{Ipv4Addr, TcpStream};
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use anabranch_model::Address;
use anyhow::{Context, Result};

/// Below the ports that the kernel gives to outgoing connections, and to listeners on port 0.
const CANDIDATES: Range<u16> = 2_000..16_000;
/// Clients look for hosts here unless they are told otherwise, and `up` puts its own here.
const USUAL: Range<u16> = 7_400..7_500;
const USUAL_KAFKA: u16 = 9_092;

/// A loopback port that no other `Port` has, in any process, for as long as this one lives.
pub struct Port {
    number: u16,
    /// A socket that is named after it serves as a lock, which the kernel frees if we die.
    _lock: UnixDatagram,
}

impl Port {
    pub fn reserve() -> Result<Self> {
        let mut tries = CANDIDATES
            .map(|_| fastrand::u16(CANDIDATES))
            .filter(|it| !USUAL.contains(it) && *it != USUAL_KAFKA);
        tries.find_map(Self::take).context("no loopback port is free")
    }

    /// Keeps a port that has been chosen from being drawn. `None` if it could not be drawn anyway.
    pub(crate) fn withhold(address: &Address) -> Option<Self> {
        Self::take(address.as_str().rsplit(':').next()?.parse().ok()?)
    }

    fn take(number: u16) -> Option<Self> {
        let name = SocketAddr::from_abstract_name(format!("anabranch-port-{number}")).ok()?;
        let lock = UnixDatagram::bind_addr(&name).ok()?;
        // Binding would tell as much, but a child that is being started meanwhile could inherit the socket.
        let in_use = TcpStream::connect((Ipv4Addr::LOCALHOST, number)).is_ok();
        (!in_use).then_some(Self { number, _lock: lock })
    }

    /// Reserves one more, for as long as `ports` is kept.
    pub fn reserve_among(ports: &mut Vec<Self>) -> Result<Address> {
        let port = Self::reserve()?;
        let address = port.address();
        ports.push(port);
        Ok(address)
    }

    pub fn address(&self) -> Address {
        format!("{}:{}", Ipv4Addr::LOCALHOST, self.number).parse().expect("this is host:port")
    }
}
