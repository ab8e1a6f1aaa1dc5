//! What each end of a connection sees, when all is well and when it is not.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use anabranch_platform::{DatagramRole, Lull, Socket};
use anabranch_world::{Conditions, Direction, Impairment, Node, Verdict, Wiretap, World};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const MINUTE: Duration = Duration::from_secs(60);

async fn connected(world: &World) -> (Node, Socket, Node, Socket) {
    let (a, b) = (world.node("a"), world.node("b"));
    let mut listener = b.env().listen(&b.address(0)).await.unwrap();
    let at_a = a.env().connect(&listener.address()).await.unwrap();
    (a, at_a, b, listener.accept().await.unwrap())
}

#[test]
fn bytes_arrive_whole_and_in_order_through_a_small_and_erratic_pipe() {
    for seed in 0..50 {
        World::run(seed, |world| async move {
            let erratic = Conditions { spike_chance: 0.1, longest_spike: MINUTE, ..Conditions::default() };
            world.set_conditions(Conditions { partial_chance: 0.5, buffer_bytes: 100, ..erratic });
            let (a, mut at_a, _, mut at_b) = connected(&world).await;
            let sent: Vec<u8> = (0..=255).cycle().take(5000).collect();
            let (copy, mut received) = (sent.clone(), Vec::new());
            a.start(|_| async move { at_a.writer.write_all(&copy).await.unwrap() });
            at_b.reader.read_to_end(&mut received).await.unwrap();
            assert_eq!(received, sent);
        });
    }
}

#[test]
fn a_sender_waits_while_nobody_reads() {
    World::run(0, |world| async move {
        let (_, mut at_a, _, _at_b) = connected(&world).await;
        assert!(world.env().timeout(MINUTE, at_a.writer.write_all(&vec![0; 2 << 20])).await.is_none());
    });
}

/// A real socket does the same.
#[test]
fn one_look_lets_in_all_that_has_arrived_and_nothing_later() {
    World::run(0, |world| async move {
        let (_, mut at_a, _, mut at_b) = connected(&world).await;
        let lull = Arc::new(Lull::default());
        lull.begin();
        for _ in 0..2 {
            at_b.damper.set(Some(lull.clone()));
            at_a.writer.write_all(&[1, 2, 3]).await.unwrap();
            assert!(world.env().timeout(MINUTE, at_b.reader.read_u8()).await.is_none());
            lull.look();
            for expected in [Some(1), Some(2), Some(3), None] {
                let read = world.env().timeout(MINUTE, at_b.reader.read_u8()).await;
                assert_eq!(read.transpose().unwrap(), expected);
                at_b.damper.set(Some(lull.clone()));
            }
        }
    });
}

#[test]
fn a_one_way_cut_stalls_one_direction_until_it_is_mended() {
    World::run(0, |world| async move {
        let (a, mut at_a, b, mut at_b) = connected(&world).await;
        world.cut_one_way(&a, &b);
        at_a.writer.write_u8(1).await.unwrap();
        at_b.writer.write_u8(2).await.unwrap();
        assert_eq!(at_a.reader.read_u8().await.unwrap(), 2);
        let mut reading = b.env().spawn(async move { at_b.reader.read_u8().await.unwrap() });
        assert_eq!(world.env().timeout(MINUTE, &mut reading).await, None);
        assert!(world.env().timeout(MINUTE, b.env().connect(&a.address(1))).await.is_none());
        world.mend(&a, &b);
        assert_eq!(reading.await, 1);
    });
}

#[test]
fn a_reset_loses_a_suffix_of_what_is_in_flight() {
    let lengths = (0..50).map(|seed| {
        World::run(seed, |world| async move {
            let (a, mut at_a, b, mut at_b) = connected(&world).await;
            for byte in 0..3 {
                at_a.writer.write_u8(byte).await.unwrap();
            }
            world.reset(&a, &b);
            at_a.writer.write_u8(9).await.unwrap();
            let mut received = Vec::new();
            let error = at_b.reader.read_to_end(&mut received).await.unwrap_err();
            assert_eq!(error.kind(), ErrorKind::ConnectionReset);
            assert!([0, 1, 2].starts_with(&received));
            received.len()
        })
    });
    assert_eq!(lengths.collect::<std::collections::BTreeSet<_>>().len(), 4);
}

#[test]
fn a_crash_resets_and_what_destructors_do_is_not_heard() {
    World::run(0, |world| async move {
        let (a, at_a, _, mut at_b) = connected(&world).await;
        a.start(|_| async move {
            let _closed_politely_when_dropped = at_a;
            std::future::pending().await
        });
        a.crash();
        assert_eq!(at_b.reader.read_u8().await.unwrap_err().kind(), ErrorKind::ConnectionReset);
        assert!(world.elapsed() < MINUTE);
    });
}

#[test]
fn power_loss_is_silent_until_the_machine_is_back_and_is_sent_to() {
    World::run(0, |world| async move {
        let (a, _at_a, _, mut at_b) = connected(&world).await;
        a.lose_power();
        at_b.writer.write_u8(1).await.unwrap();
        assert!(world.env().timeout(MINUTE, at_b.reader.read_u8()).await.is_none());
        a.env();
        assert!(world.env().timeout(MINUTE, at_b.reader.read_u8()).await.is_none());
        at_b.writer.write_u8(1).await.unwrap();
        let read = world.env().timeout(MINUTE, at_b.reader.read_u8()).await;
        assert_eq!(read.unwrap().unwrap_err().kind(), ErrorKind::ConnectionReset);
    });
}

struct ResetsAtAnswer;

impl Wiretap for ResetsAtAnswer {
    fn overhear(&mut self, _: Duration, direction: Direction, bytes: &[u8]) -> Verdict {
        if (direction, bytes) == (Direction::ToCaller, b"!") { Verdict::Reset } else { Verdict::Deliver }
    }
}

#[test]
fn a_tap_that_resets_loses_those_bytes_and_none_before_them() {
    World::run(0, |world| async move {
        world.tap_connections(|caller, server| {
            ((caller, server) == ("a", "b")).then(|| Box::new(ResetsAtAnswer) as _)
        });
        let (_, mut at_a, _, mut at_b) = connected(&world).await;
        at_a.writer.write_all(b"!").await.unwrap();
        for byte in [b"1", b"!", b"2"] {
            at_b.writer.write_all(byte).await.unwrap();
        }
        for (end, expected) in [(&mut at_a, b"1"), (&mut at_b, b"!")] {
            let mut received = Vec::new();
            assert_eq!(
                end.reader.read_to_end(&mut received).await.unwrap_err().kind(),
                ErrorKind::ConnectionReset
            );
            assert_eq!(received, expected);
        }
    });
}

#[test]
fn a_write_that_is_too_large_for_its_link_stalls_all_behind_it_until_the_link_is_mended() {
    World::run(0, |world| async move {
        world.set_conditions(Conditions { partial_chance: 0.0, ..Conditions::default() });
        let (a, mut at_a, b, mut at_b) = connected(&world).await;
        world.impair(&a, &b, Impairment { largest_packet_bytes: Some(1), ..Impairment::default() });
        for write in [&[1][..], &[2, 2], &[3]] {
            at_a.writer.write_all(write).await.unwrap();
        }
        assert_eq!(at_b.reader.read_u8().await.unwrap(), 1);
        assert!(world.env().timeout(MINUTE, at_b.reader.read_u8()).await.is_none());
        let (_, mut second, _, mut at_second) = connected(&world).await;
        second.writer.write_u8(4).await.unwrap();
        assert_eq!(at_second.reader.read_u8().await.unwrap(), 4);

        world.mend(&a, &b);
        let mut rest = [0; 3];
        at_b.reader.read_exact(&mut rest).await.unwrap();
        assert_eq!(rest, [2, 2, 3]);
    });
}

#[test]
fn an_impaired_link_delays_writes_and_loses_none() {
    World::run(0, |world| async move {
        let (a, mut at_a, b, mut at_b) = connected(&world).await;
        world.impair(&a, &b, Impairment { delay: MINUTE, loss_chance: 1.0, ..Impairment::default() });
        at_a.writer.write_u8(1).await.unwrap();
        assert_eq!(at_b.reader.read_u8().await.unwrap(), 1);
        assert!(world.elapsed() > MINUTE + Duration::from_millis(200));
    });
}

#[test]
fn an_impaired_link_delays_small_datagrams_and_loses_large_ones() {
    World::run(0, |world| async move {
        let (a, b) = (world.node("a"), world.node("b"));
        let open =
            |node: &Node| node.env().open_datagram_socket(DatagramRole::Serving(&node.address(80))).unwrap();
        let (at_a, at_b, to) = (open(&a), open(&b), a.env().resolve(&b.address(80)).await.unwrap());
        world.impair(&a, &b, Impairment { delay: MINUTE, largest_packet_bytes: Some(1), loss_chance: 0.0 });
        at_a.send(to, &[1, 1]);
        at_a.send(to, &[2]);
        let take = || at_b.take(&mut [0; 2]).map(|(bytes, _)| bytes);
        world.sleep(MINUTE).await;
        assert_eq!(take(), None);
        world.sleep(MINUTE).await;
        assert_eq!([take(), take()], [Some(1), None]);
    });
}
