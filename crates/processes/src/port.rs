//! Ports that stay free while their server is down, so that it can come back on the same one.

use std::net::{Ipv4Addr, TcpStream, UdpSocket};
use std::ops::Range;

use anabranch_model::Address;
use anyhow::{Context, Result};

/// Below the ports that the kernel gives to outgoing connections, and to listeners on port 0.
const CANDIDATES: Range<u16> = 2_000..16_000;

/// A loopback TCP port that no other `Port` has, in any process, for as long as this one lives.
pub struct Port {
    number: u16,
    /// The UDP port of the same number serves as a lock, which the kernel frees if we die.
    _lock: UdpSocket,
}

impl Port {
    pub fn reserve() -> Result<Self> {
        let mut tries = CANDIDATES.map(|_| fastrand::u16(CANDIDATES));
        tries.find_map(Self::take).context("no loopback port is free")
    }

    fn take(number: u16) -> Option<Self> {
        let lock = UdpSocket::bind((Ipv4Addr::LOCALHOST, number)).ok()?;
        // Binding would tell as much, but a child that is being started meanwhile could inherit the socket.
        let in_use = TcpStream::connect((Ipv4Addr::LOCALHOST, number)).is_ok();
        (!in_use).then_some(Self { number, _lock: lock })
    }

    pub fn address(&self) -> Address {
        format!("{}:{}", Ipv4Addr::LOCALHOST, self.number).parse().expect("this is host:port")
    }
}
