//! A secure cluster's datagrams, on real sockets and with a ticket that comes over real TLS.

use std::net::UdpSocket;

use anabranch_client::Right;
use anabranch_model::{Address, ContainerId};
use anabranch_wire::calls::events::GetTicket;
use anabranch_wire::datagram::{Answer, Datagram, DatagramId, MAX_DATAGRAM_BYTES};
use anabranch_wire::encryption::{ClientSession, Recipient};
use anabranch_wire::rpc::{Peer, PeerSettings};
use anyhow::{Context, Result};

use crate::security::rig::{HUNG_AFTER, Rig};

fn socket_to(host: &Address) -> Result<UdpSocket> {
    let socket = UdpSocket::bind("127.0.0.1:0")?;
    socket.connect(host.as_str())?;
    socket.set_read_timeout(Some(HUNG_AFTER))?;
    Ok(socket)
}

fn probe(id: u64) -> Vec<u8> {
    Datagram::Probe(DatagramId(id)).encode(&[]).expect("a probe is small")
}

/// Sends one datagram to a container's owner, with a ticket that `peer` has asked for.
pub async fn exchange(rig: &Rig, peer: &Peer, container: ContainerId, datagram: &[u8]) -> Result<Answer> {
    let (mut session, routes) = (ClientSession::default(), rig.root.routes().await?);
    session.adopt(peer.call(&GetTicket::default()).await?);
    let owner = routes.hosts.iter().zip(&routes.boots).find(|((_, owned), _)| owned.contains(&container));
    let ((host, _), boot) = owner.context("it has no owner")?;
    let (socket, buffer) = (socket_to(host)?, &mut [0; MAX_DATAGRAM_BYTES]);
    // The owner drops it until it has heard of the token.
    socket.set_read_timeout(Some(2 * anabranch_wire::datagram::REPEATS_IGNORED_FOR))?;
    let bytes = anabranch_processes::wait_for("an answer", || {
        socket.send(session.encrypt(Recipient::new(host, *boot), datagram, buffer).context("no ticket")?)?;
        Ok(socket.recv(buffer).ok())
    })?;
    match Datagram::decode(session.decrypt(&mut buffer[..bytes]).context("the answer is not authentic")?)? {
        (Datagram::Answer(answer), _) => Ok(answer),
        other => anyhow::bail!("{other:?}"),
    }
}

/// A host takes one socket's packets in order, so the second answer shows that nothing before it was answered twice.
#[test]
fn every_host_takes_one_hosts_ticket_and_answers_no_packet_in_the_clear_and_no_replay() -> Result<()> {
    Rig::secure(async |rig| {
        let env = rig.bearing(&rig.token("ann", &[(Right::Write, "s")]).await?);
        let peer = |host: &Address| {
            Peer::new(&env, host.clone(), PeerSettings { cluster: None, rpc_timeout: HUNG_AFTER })
        };
        let (mut session, routes) = (ClientSession::default(), rig.root.routes().await?);
        session.adopt(peer(&rig.hosts()[0]).call(&GetTicket::default()).await?);
        for ((host, _), boot) in routes.hosts.iter().zip(&routes.boots) {
            // It has heard of the token and of the key once it can issue a ticket itself.
            peer(host).call(&GetTicket::default()).await?;
            let (socket, buffer) = (socket_to(host)?, &mut [0; MAX_DATAGRAM_BYTES]);
            let mut encrypt =
                |id| session.encrypt(Recipient::new(host, *boot), &probe(id), buffer).map(<[u8]>::to_vec);
            let (first, second) = (encrypt(1).context("no ticket")?, encrypt(2).context("no ticket")?);
            for packet in [&probe(0), &first, &first, &second] {
                socket.send(packet)?;
            }
            for id in [1, 2] {
                let bytes = socket.recv(buffer)?;
                let datagram =
                    session.decrypt(&mut buffer[..bytes]).context("the answer is not authentic")?;
                assert!(
                    matches!(Datagram::decode(datagram)?.0, Datagram::Answer(answer) if answer.id.0 == id)
                );
            }
        }
        assert_eq!(routes.boots.len(), rig.hosts().len());
        Ok(())
    })
}
