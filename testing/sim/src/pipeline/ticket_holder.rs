//! A client that makes its own encrypted datagrams, so that a test can send whatever it likes, whenever it likes.

use std::time::Duration;

use anabranch_model::{
    Address, ClusterId, Grant, Principal, Result, Right, Secret, Segment, Sequence, Timestamp, WriterId,
};
use anabranch_platform::{DatagramRole, Env};
use anabranch_wire::calls::events::{Append, GetRoutes, GetTicket, Routes, Sequenced, Source};
use anabranch_wire::calls::tokens::CreateToken;
use anabranch_wire::datagram::{Datagram, DatagramId, MAX_DATAGRAM_BYTES};
use anabranch_wire::encryption::{ClientSession, IssuedTicket, Recipient};
use anabranch_wire::rpc::Peer;
use bytes::Bytes;

use super::Deployment;
use super::tokens::{SETTINGS, draw_secret};
use crate::Credential;

/// Long enough for a host with nothing wrong to answer.
const ANSWERED_WITHIN: Duration = Duration::from_millis(300);

pub struct TicketHolder {
    pub token: Secret,
    /// Its connections show the token.
    pub env: Env,
    pub session: ClientSession,
    pub routes: Routes,
    cluster: ClusterId,
    home: Address,
}

impl TicketHolder {
    /// With a new token of `client`'s, which may write to the streams whose names start with `prefix`.
    pub async fn new(deployment: &Deployment, client: &str, prefix: &str) -> Result<Self> {
        Self::with_right(deployment, client, Right::Write, prefix).await
    }

    pub async fn with_right(
        deployment: &Deployment,
        client: &str,
        right: Right,
        prefix: &str,
    ) -> Result<Self> {
        let (world, home) = (deployment.world(), deployment.host_addresses().swap_remove(0));
        let (token, grants) = (draw_secret(&mut world.rng()), vec![Grant { right, prefix: prefix.into() }]);
        let create = CreateToken {
            hash: token.hash(),
            principal: Principal { client: client.parse()?, grants },
            lifetime: None,
        };
        Peer::new(&world.env(), home.clone(), SETTINGS).call(&create).await?;
        let env = world.node(client).env().with_tls(Some(Credential::bearer(&token)));
        let (session, routes) = Default::default();
        let mut holder = Self { token, env, session, routes, cluster: deployment.cluster.id, home };
        holder.renew().await?;
        // By then every host has heard of the token.
        world.sleep(ANSWERED_WITHIN).await;
        Ok(holder)
    }

    /// Gets a new ticket, and the routes.
    pub async fn renew(&mut self) -> Result<()> {
        self.renew_and_keep().await.map(drop)
    }

    pub async fn renew_and_keep(&mut self) -> Result<IssuedTicket> {
        let home = Peer::new(&self.env, self.home.clone(), SETTINGS);
        let issued = home.call(&GetTicket::default()).await?;
        self.session.adopt(issued.clone());
        self.routes = home.call(&GetRoutes).await?;
        Ok(issued)
    }

    pub fn owner_of(&self, segment: Segment) -> Address {
        let owner = self.routes.hosts.iter().find(|(_, containers)| containers.contains(&segment.container));
        owner.expect("every container is served").0.clone()
    }

    /// A new writer's first append.
    pub fn write(&self, Segment { id: segment, container, .. }: Segment, event: &Bytes) -> Datagram {
        let (none, one, stamp) = (Sequence(0), Sequence(1), Timestamp(u64::MAX / 4));
        let source = Source::Writer(Sequenced {
            writer: WriterId::Anonymous(u128::from(self.env.random()).to_le_bytes()),
            opening: None,
            previous: none,
            first: one,
            last: one,
            acknowledged: none,
            oldest_stamp: stamp,
            newest_stamp: stamp,
        });
        let append =
            Append { container, segment, bytes: event.len() as u32, source, caller: Default::default() };
        Datagram::Write {
            id: DatagramId(self.env.random()),
            cluster: self.cluster,
            known_routes: self.routes.version,
            appends: vec![append],
        }
    }

    /// For the process that the routes have at that address.
    pub fn encrypt(&mut self, host: &Address, datagram: &[u8]) -> Vec<u8> {
        let index = self.routes.hosts.iter().position(|(address, _)| address == host);
        let recipient = Recipient::new(host, index.map(|index| self.routes.boots[index]).unwrap_or_default());
        let buffer = &mut [0; 2 * MAX_DATAGRAM_BYTES];
        self.session.encrypt(recipient, datagram, buffer).expect("it has a ticket").to_vec()
    }

    /// Sends a packet from a port that has not been used, and returns what comes back. That is never larger.
    pub async fn send(&self, host: &Address, packet: &[u8]) -> Option<Vec<u8>> {
        let host = self.env.resolve(host).await.expect("the host exists");
        let udp = self.env.open_datagram_socket(DatagramRole::Calling(host)).expect("some port is free");
        udp.send(host, packet);
        self.env.sleep(ANSWERED_WITHIN).await;
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        let (bytes, _) = udp.take(&mut buffer)?;
        assert!(bytes <= packet.len(), "{} bytes were answered with {bytes}", packet.len());
        assert_eq!(udp.take(&mut []), None, "one packet was answered twice");
        Some(buffer[..bytes].to_vec())
    }

    pub fn decrypt(&mut self, mut packet: Vec<u8>) -> Option<Datagram> {
        Some(Datagram::decode(self.session.decrypt(&mut packet)?).expect("a host's datagram is sound").0)
    }
}
