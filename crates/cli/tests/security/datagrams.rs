//! A datagram shows no token and hides nothing, so a secure cluster has none.

use std::io::{self, ErrorKind};
use std::net::UdpSocket;

use anabranch_client::Right;
use anabranch_model::Address;
use anabranch_wire::datagram::{Datagram, DatagramId, MAX_DATAGRAM_BYTES};
use anyhow::Result;

use crate::rig::{HUNG_AFTER, Rig, contents};

/// Waits for the host's answer, or for the kernel's word that nothing has the port.
fn probe(host: &Address) -> io::Result<usize> {
    let socket = UdpSocket::bind("127.0.0.1:0")?;
    socket.connect(host.as_str())?;
    socket.set_read_timeout(Some(HUNG_AFTER))?;
    socket.send(&Datagram::Probe(DatagramId(1)).encode(&[]).expect("a probe is small"))?;
    socket.recv(&mut [0; MAX_DATAGRAM_BYTES])
}

#[test]
fn a_secure_host_has_no_port_for_datagrams_where_any_other_answers() -> Result<()> {
    Rig::run(|plan| plan, async |rig| Ok(rig.hosts().iter().try_for_each(|host| probe(host).map(drop))?))?;
    Rig::secure(async |rig| {
        for host in rig.hosts() {
            assert_eq!(probe(&host).map_err(|error| error.kind()), Err(ErrorKind::ConnectionRefused));
        }
        Ok(())
    })
}

#[test]
fn a_secure_client_sends_no_datagram_to_whoever_has_taken_a_hosts_port() -> Result<()> {
    Rig::secure(async |rig| {
        let squatters = rig.hosts().into_iter().map(|host| UdpSocket::bind(host.as_str()));
        let squatters = squatters.collect::<io::Result<Vec<_>>>()?;
        rig.stream("s").await?;
        let mut writer = rig.client("ann", &[(Right::Write, "s")]).await?.stream("s").await?.writer();
        for _ in 0..10 {
            writer.write("key", "secret").await?.await?;
        }
        assert_eq!(contents(&rig.root, "s").await?.len(), 10);
        for squatter in squatters {
            squatter.set_nonblocking(true)?;
            assert_eq!(squatter.recv(&mut [0]).map_err(|error| error.kind()), Err(ErrorKind::WouldBlock));
        }
        Ok(())
    })
}
