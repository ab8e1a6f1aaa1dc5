//! What an encrypted datagram and its answer cost a host, for each choice of what to cache about a ticket.
//!
//! `cargo run --release -p anabranch-wire --example encryption_cost`. A host takes its packets in batches, each from
//! another client, and does other work in between. So the processor's caches are flushed before each batch.
#![expect(clippy::disallowed_methods, reason = "it measures real time")]

use std::hint::black_box;
use std::time::{Duration, Instant};

use anabranch_model::{BootId, Timestamp, TokenId};
use anabranch_platform::Env;
use anabranch_wire::encryption::*;
use rustc_hash::FxHashMap;

const CLIENTS: u64 = 40_000;
const BATCH: usize = 40;
const BATCHES: usize = 2000;
const OTHER_WORK_BYTES: usize = 8 << 20;

#[derive(Clone, Copy, Debug)]
enum Design {
    DeriveAndExpandAgainToAnswer,
    DeriveAndKeepCipherToAnswer,
    CacheKey,
    CacheCipher,
}

struct Entry {
    window: ReplayWindow<4>,
    key: TicketKey,
    cipher: Box<TicketCipher>,
}

struct Host {
    deriver: KeyDeriver,
    nonces: AnswerNonces,
    tickets: FxHashMap<TicketSerial, Entry>,
}

impl Host {
    fn serve(&mut self, design: Design, packet: &mut [u8]) {
        let header = RequestHeader::peek(packet).expect("it is sound");
        let entry = self.tickets.get_mut(&header.ticket.serial).expect("every ticket has been met");
        let mut decrypt = |cipher: &TicketCipher| assert!(cipher.decrypt_request(&header, packet).is_some());
        let answer = |cipher: &TicketCipher| {
            black_box(cipher.encrypt_answer(header.number, &self.nonces, &[0; 45], &mut [0; 100]));
        };
        match design {
            Design::DeriveAndExpandAgainToAnswer => {
                let key = self.deriver.key_of(&header.ticket);
                decrypt(&key.cipher());
                answer(&black_box(key).cipher());
            }
            Design::DeriveAndKeepCipherToAnswer => {
                let cipher = self.deriver.key_of(&header.ticket).cipher();
                decrypt(&cipher);
                answer(black_box(Box::new(cipher)).as_ref());
            }
            Design::CacheKey => {
                decrypt(&entry.key.cipher());
                answer(&black_box(entry.key).cipher());
            }
            Design::CacheCipher => {
                decrypt(&entry.cipher);
                answer(&entry.cipher);
            }
        }
        assert!(entry.window.accept(header.number));
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    use Design::*;
    let env = Env::real();
    let (deriver, nonces) = (MasterKey::draw(&env).deriver(), AnswerNonces::draw(&env));
    let (mut host, mut clients) = (Host { deriver, nonces, tickets: FxHashMap::default() }, Vec::new());
    for _ in 0..CLIENTS {
        let serial = TicketSerial(env.random());
        let ticket = Ticket {
            master_key: KeyNumber(0),
            token: TokenId(1),
            serial,
            expires: Timestamp(0),
            first_token: None,
        };
        let (key, mut session) = (host.deriver.key_of(&ticket), ClientSession::default());
        host.tickets
            .insert(serial, Entry { window: Default::default(), key, cipher: Box::new(key.cipher()) });
        session.adopt(IssuedTicket { ticket, key, lifetime: Duration::ZERO });
        clients.push(session);
    }
    let to = Recipient::new(&"host:1".parse().expect("it is valid"), BootId(1));
    let mut other_work = vec![0_u8; OTHER_WORK_BYTES];
    let mut times = [DeriveAndExpandAgainToAnswer, DeriveAndKeepCipherToAnswer, CacheKey, CacheCipher]
        .map(|design| (design, Vec::new()));
    for _ in 0..BATCHES {
        for (design, times) in &mut times {
            black_box(&mut other_work).iter_mut().step_by(64).for_each(|byte| *byte = byte.wrapping_add(1));
            let mut packets = [(); BATCH].map(|()| {
                let client = &mut clients[(env.random() % CLIENTS) as usize];
                client.encrypt(to, &[0; 1100], &mut [0; 1400]).expect("it fits").to_vec()
            });
            let began = Instant::now();
            packets.iter_mut().for_each(|packet| host.serve(*design, packet));
            times.push(began.elapsed() / BATCH as u32);
        }
    }
    for (design, times) in &mut times {
        times.sort();
        println!("{design:?}: {:?} for a packet, in the median batch", times[BATCHES / 2]);
    }
    println!("a cipher takes {} bytes", size_of::<TicketCipher>());
}
