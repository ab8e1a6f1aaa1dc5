use std::collections::BTreeSet;
use std::time::Duration;

use anabranch_model::{BootId, ClusterId, Timestamp, TokenId, codec};
use anabranch_world::World;
use proptest::prelude::*;

use super::packet::AnswerHeader;
use super::*;
use crate::calls::events::Written;
use crate::datagram::{Answer, Datagram, DatagramId};

const HOUR: Duration = Duration::from_secs(3600);

fn master_key(seed: u8) -> MasterKey {
    codec::decode(&[seed, 2, 3, 4]).unwrap()
}

fn issue(serial: u64) -> IssuedTicket {
    let (token, serial) = (TokenId(6), TicketSerial(serial));
    let ticket = Ticket { master_key: KeyNumber(5), token, serial, expires: Timestamp(8), first_token: None };
    IssuedTicket { ticket, key: master_key(1).deriver().key_of(&ticket), lifetime: HOUR }
}

fn session(serial: u64) -> ClientSession {
    let mut session = ClientSession::default();
    session.adopt(issue(serial));
    session
}

fn request(session: &mut ClientSession) -> Vec<u8> {
    let to = Recipient::new(&"host:1".parse().unwrap(), BootId(9));
    session.encrypt(to, b"request", &mut [0; 100]).unwrap().to_vec()
}

/// As a host does it.
fn decrypt(master_key: MasterKey, mut packet: Vec<u8>) -> Option<Vec<u8>> {
    let header = RequestHeader::peek(&packet)?;
    Some(master_key.deriver().key_of(&header.ticket).cipher().decrypt_request(&header, &mut packet)?.to_vec())
}

fn answer(request: &[u8], nonces: &AnswerNonces) -> Vec<u8> {
    let RequestHeader { ticket, number, .. } = RequestHeader::peek(request).unwrap();
    let cipher = master_key(1).deriver().key_of(&ticket).cipher();
    cipher.encrypt_answer(number, nonces, b"answer", &mut [0; 100]).unwrap().to_vec()
}

/// With each bit flipped, with each end cut off, and with a byte added.
fn forgeries(packet: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let flipped = (0..8 * packet.len()).map(|bit| {
        let mut flipped = packet.to_vec();
        flipped[bit / 8] ^= 1 << (bit % 8);
        flipped
    });
    flipped.chain((0..packet.len()).map(|end| packet[..end].to_vec())).chain([[packet, &[0]].concat()])
}

/// A request and an answer, without their versions and the tags that depend on those.
pub fn sample_packets() -> [Vec<u8>; 2] {
    let request = request(&mut session(7));
    let answer = answer(&request, &AnswerNonces::starting_at(10, 11));
    [request, answer].map(|packet| packet[1..packet.len() - 16].to_vec())
}

#[test]
fn a_request_is_hidden_and_is_decrypted_only_unchanged_and_by_its_master_key() {
    let packet = request(&mut session(7));
    assert_eq!(packet.len(), b"request".len() + REQUEST_OVERHEAD_BYTES);
    assert!(!packet.windows(7).any(|window| window == b"request"));
    assert_eq!(decrypt(master_key(1), packet.clone()).unwrap(), b"request");
    assert!(forgeries(&packet).all(|forged| decrypt(master_key(1), forged).is_none()));
    assert_eq!(decrypt(master_key(2), packet), None);
}

#[test]
fn the_holder_of_a_ticket_cannot_change_any_part_of_it() {
    let issued = issue(7);
    let ticket = issued.ticket;
    for ticket in [
        Ticket { master_key: KeyNumber(0), ..ticket },
        Ticket { token: TokenId(0), ..ticket },
        Ticket { first_token: Some(TokenId(0)), ..ticket },
        Ticket { serial: TicketSerial(0), ..ticket },
        Ticket { expires: Timestamp(u64::MAX), ..ticket },
    ] {
        let mut session = ClientSession::default();
        session.adopt(IssuedTicket { ticket, ..issued.clone() });
        assert_eq!(decrypt(master_key(1), request(&mut session)), None);
    }
}

#[test]
fn an_answer_is_accepted_once_and_only_unchanged_even_if_the_ticket_has_been_renewed() {
    let (mut session, nonces) = (session(7), AnswerNonces::starting_at(0, 0));
    let earlier = request(&mut session);
    session.adopt(issue(8));
    for request in [request(&mut session), earlier] {
        let packet = answer(&request, &nonces);
        assert!(forgeries(&packet).all(|mut forged| session.decrypt(&mut forged).is_none()));
        assert_eq!(session.decrypt(&mut packet.clone()).unwrap(), b"answer");
        assert_eq!(session.decrypt(&mut packet.clone()), None);
        assert_eq!(session.decrypt(&mut request.clone()), None, "a request is no answer");
    }
}

/// A host would not send it otherwise, and no client would ever begin to use datagrams.
#[test]
fn the_answer_to_a_probe_is_no_larger_than_the_probe_even_in_an_old_cluster() {
    let (id, cluster, routes_version) = (DatagramId(0), ClusterId(u64::MAX), 1 << 32);
    let written = Written { outcomes: Vec::new(), stamp: Timestamp(1 << 55), later_stamps: Vec::new() };
    let answer = Answer {
        delays: Default::default(),
        id,
        cluster,
        held_ms: 100,
        refusing_for_ms: 0,
        routes_version,
        route_changes: None,
        successors: Vec::new(),
        written,
    };
    let [probe, answer] = [Datagram::Probe(id), Datagram::Answer(answer)].map(|it| it.encode(&[]).unwrap());
    let (nonces, buffer) =
        (AnswerNonces::starting_at(0, 0), &mut vec![0; probe.len() + REQUEST_OVERHEAD_BYTES]);
    assert!(issue(7).key.cipher().encrypt_answer(0, &nonces, &answer, buffer).is_some());
}

#[test]
fn no_nonce_is_used_twice_by_a_client_its_hosts_and_their_next_processes() {
    World::run(0, async |world| {
        let (mut session, mut used) = (session(7), BTreeSet::new());
        let drawn = [(); 20].map(|()| AnswerNonces::draw(&world.env()));
        // Even a process that draws all zeros keeps clear of the client's.
        for nonces in drawn.iter().chain([&AnswerNonces::starting_at(0, 0)]) {
            for _ in 0..20 {
                let request = request(&mut session);
                assert!(used.insert(RequestHeader::peek(&request).unwrap().nonce()));
                assert!(used.insert(AnswerHeader::peek(&answer(&request, nonces)).unwrap().nonce));
            }
        }
    });
}

#[test]
fn a_master_key_is_known_for_one_interval_before_it_issues_tickets_and_for_one_after() {
    let mut keys = MasterKeys::default();
    let rotate = |keys: &mut MasterKeys| {
        keys.rotate(master_key(0), HOUR);
        (Vec::from_iter(keys.iter().map(|(number, _)| number.0)), keys.issuing().map(|number| number.0))
    };
    assert_eq!(rotate(&mut keys), (vec![0], None));
    assert_eq!(rotate(&mut keys), (vec![0, 1], Some(0)));
    assert_eq!(rotate(&mut keys), (vec![0, 1, 2], Some(1)));
    assert_eq!(rotate(&mut keys), (vec![1, 2, 3], Some(2)));
    keys.retire_all();
    assert_eq!(rotate(&mut keys), (vec![4], None));
}

proptest! {
    #[test]
    fn a_window_accepts_no_number_twice_and_every_new_one_that_is_near_the_highest(
        start in prop::sample::select(vec![0, 1 << 40, u64::MAX - 2000]),
        steps in prop::collection::vec(-300..340i64, 0..400),
    ) {
        let (mut window, mut accepted, mut number) = (ReplayWindow::<4>::default(), BTreeSet::new(), start);
        for step in steps {
            number = number.saturating_add_signed(step);
            let is_near = accepted.last().is_none_or(|highest: &u64| highest.saturating_sub(number) <= 3 * 64);
            match window.accept(number) {
                true => prop_assert!(accepted.insert(number)),
                false => prop_assert!(accepted.contains(&number) || !is_near),
            }
            prop_assert!(accepted.iter().all(|number| !window.clone().accept(*number)));
        }
    }
}
