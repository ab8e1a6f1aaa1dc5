//! Copies of a terminal's datagrams come at the worst moments. Each test is of one rule in `anabranch_wire::datagram`.

use std::time::Duration;

use anabranch_client::{Client, ReadOptions, Settings, Stream, WriteCounts};
use anabranch_model::{Address, ErrorKind, KeyHash, Result, Sequence};
use anabranch_platform::{DatagramRole, Env};
use anabranch_sim::pipeline::Tuning;
use anabranch_wire::calls::events::COUNTERS_PER_NAME;
use anabranch_wire::datagram::{Datagram, DatagramId};
use anabranch_world::{Node, World};
use futures::future::{join_all, try_join_all};

use crate::rig::{Rig, SECOND};

const MILLISECOND: Duration = Duration::from_millis(1);
/// Its answers are then awaited for six seconds.
const GREAT_PATIENCE: Duration = Duration::from_secs(30);
/// Those that it takes to find out that datagrams get through.
const FIRST_EVENTS: usize = 2;

struct Terminal {
    rig: Rig,
    node: Node,
    stream: Stream,
}

impl Terminal {
    /// Its host forgets marks almost at once, and the network keeps copies of its next datagrams.
    async fn start(world: &World, settings: Settings) -> Self {
        Self::tuned(world, Tuning::default(), settings).await
    }

    async fn tuned(world: &World, mut tuning: Tuning, settings: Settings) -> Self {
        tuning.hosts = 1;
        (tuning.host.marks_for, tuning.host.log.upkeep_interval) = (20 * MILLISECOND, 20 * MILLISECOND);
        Self::of(Rig::start(world, tuning, 1).await, settings).await
    }

    async fn of(rig: Rig, settings: Settings) -> Self {
        let (world, node) = (rig.world.clone(), rig.world.node("terminal"));
        let client = Client::connect_with(&node.env(), &rig.deployment.host_addresses(), settings).await;
        let stream = client.unwrap().stream("payments").await.unwrap();
        world.env().spawn(keep_probing(world.env(), rig.deployment.host_addresses().swap_remove(0))).detach();
        for _ in 0..FIRST_EVENTS {
            rig.send(&mut stream.writer(), 0..1, 0).await.await.unwrap();
            world.sleep(SECOND).await;
        }
        world.keep_copies_from(&node);
        Self { rig, node, stream }
    }

    /// Has one more event stored, and the answer lost.
    async fn write_unheard(&self) -> impl Future<Output = Result<()>> + use<> {
        let (world, host) = (&self.rig.world, self.rig.deployment.hosts().swap_remove(0));
        world.cut_one_way(&host.node, &self.node);
        let ack = self.rig.send(&mut self.stream.writer(), 0..1, 0).await;
        world.sleep(80 * MILLISECOND).await;
        assert_eq!(self.stored().await, FIRST_EVENTS + 1);
        world.heal();
        ack
    }

    async fn stored(&self) -> usize {
        let options =
            ReadOptions { until: Some(self.rig.stream.tail().await.unwrap()), ..Default::default() };
        let (mut reader, mut count) = (self.rig.stream.reader(options).await.unwrap(), 0);
        while let Some(batch) = reader.next_batch().await.unwrap() {
            count += batch.len();
        }
        count
    }
}

/// A host forgets old datagrams only as new ones come.
async fn keep_probing(env: Env, host: Address) {
    let host = env.resolve(&host).await.unwrap();
    let udp = env.open_datagram_socket(DatagramRole::Calling(host)).unwrap();
    loop {
        udp.send(host, &Datagram::Probe(DatagramId(env.random())).encode(&[]).unwrap());
        env.sleep(100 * MILLISECOND).await;
    }
}

/// Something happens after an unheard write, and then a copy of it comes: at once or late, and perhaps to a new process.
fn whenever_a_copy_comes(meanwhile: impl AsyncFn(&Terminal), check: impl AsyncFn(&Terminal, Result<()>)) {
    for delay_ms in [100, 200, 300, 900, 2500] {
        for restarts in [false, true] {
            println!("after {delay_ms} ms, with a restart: {restarts}");
            World::run(0, async |world| {
                let settings = Settings { patience: GREAT_PATIENCE, ..Settings::default() };
                let terminal = Terminal::start(&world, settings).await;
                let ack = terminal.write_unheard().await;
                meanwhile(&terminal).await;
                if restarts {
                    let host = terminal.rig.deployment.hosts().swap_remove(0);
                    host.crash();
                    host.start();
                }
                world.sleep(delay_ms * MILLISECOND).await;
                assert_eq!(world.release_copies(), 1);
                check(&terminal, ack.await).await;
            });
        }
    }
}

#[test]
fn an_event_whose_mark_has_expired_is_not_stored_again_because_a_copy_is_found_stale() {
    whenever_a_copy_comes(
        async |_| {},
        async |terminal, answer| {
            assert_eq!(answer.map_err(|error| error.kind()), Err(ErrorKind::Unknown));
            assert_eq!(terminal.rig.audit().await, FIRST_EVENTS + 1);
        },
    );
}

/// The sender's port picks the shard. An answer would call the event stale, though it is stored.
#[test]
fn a_copy_that_comes_to_another_shard_gets_no_answer() {
    World::run(0, async |world| {
        let mut tuning = Tuning::default();
        tuning.host.shards = 4;
        let settings = Settings { patience: GREAT_PATIENCE, ..Settings::default() };
        let terminal = Terminal::tuned(&world, tuning, settings).await;
        let _ack = terminal.write_unheard().await;
        let (env, copy) = (terminal.node.env(), world.take_copies().swap_remove(0));
        let host = env.resolve(&terminal.rig.deployment.host_addresses()[0]).await.unwrap();
        let sockets = [(); 4].map(|()| env.open_datagram_socket(DatagramRole::Calling(host)).unwrap());
        sockets.iter().for_each(|socket| socket.send(host, &copy));
        world.sleep(SECOND).await;
        for socket in sockets {
            socket.take_batch(&mut |answer, _| panic!("{:?}", Datagram::decode(answer)));
        }
        assert_eq!((world.count("datagram_repeated"), terminal.stored().await), (4, FIRST_EVENTS + 1));
    });
}

#[test]
fn an_event_that_has_been_read_is_not_called_refused_because_a_copy_is() {
    whenever_a_copy_comes(
        async |terminal| terminal.rig.stream.delete().await.unwrap(),
        async |_, answer| assert_eq!(answer.map_err(|error| error.kind()), Err(ErrorKind::Unknown)),
    );
}

#[test]
fn a_write_that_was_turned_down_is_unknown_since_a_copy_may_yet_be_stored() {
    World::run(0, async |world| {
        let settings = Settings { write_deadline: Some(SECOND), ..Settings::default() };
        let mut tuning = Tuning::default();
        // Otherwise the host would wait for a log server before it answered anything.
        tuning.host.accepts_moved_log_servers = true;
        let Terminal { rig, stream, .. } = Terminal::tuned(&world, tuning, settings).await;
        let host = rig.deployment.hosts().swap_remove(0);
        // It comes back to answer, but not to serve.
        rig.deployment.cluster.surviving_log_servers().for_each(|server| world.cut(&host.node, &server.node));
        host.crash();
        host.start();
        world.sleep(5 * SECOND).await;
        let answer = rig.send(&mut stream.writer(), 0..1, 0).await.await;
        assert_eq!(world.count("datagram_unanswered"), 0);
        world.heal();
        rig.deployment.finish("a cut", rig.stream.tail()).await;
        world.sleep(3 * SECOND).await;
        world.release_copies();
        world.sleep(SECOND).await;
        assert_eq!(rig.audit().await, FIRST_EVENTS + 1);
        assert_eq!(answer.map_err(|error| error.kind()), Err(ErrorKind::Unknown));
    });
}

#[test]
fn no_copy_brings_back_an_event_of_a_named_writer_that_has_been_forgotten() {
    World::run(0, async |world| {
        let terminal = Terminal::start(&world, Settings::default()).await;
        let mut writer = terminal.stream.named_writer("till").await.unwrap();
        writer.write(Sequence(1), "key", "once").await.unwrap().await.unwrap();
        terminal.stream.forget_writer("till").await.unwrap();
        world.sleep(60 * SECOND).await;
        world.release_copies();
        world.sleep(SECOND).await;
        assert_eq!(terminal.stored().await, FIRST_EVENTS + 1);
    });
}

#[test]
fn a_named_writers_datagram_is_not_stored_again_under_the_names_next_use() {
    World::run(0, async |world| {
        let terminal = Terminal::start(&world, Settings::default()).await;
        let mut writer = terminal.stream.named_writer("till").await.unwrap();
        writer.write(Sequence(1), "key", "once").await.unwrap().await.unwrap();
        terminal.stream.forget_writer("till").await.unwrap();
        let mut next = terminal.stream.named_writer("till").await.unwrap();
        world.sleep(60 * SECOND).await;
        assert_eq!(world.release_copies(), 1);
        world.sleep(SECOND).await;
        assert_eq!(terminal.stored().await, FIRST_EVENTS + 1);
        next.write(Sequence(1), "key", "another").await.unwrap().await.unwrap();
        assert_eq!(terminal.stored().await, FIRST_EVENTS + 2);
    });
}

#[test]
fn a_named_writer_does_not_count_its_event_as_skipped_because_a_copy_finds_it_stored() {
    for (delay_ms, restarts) in [100, 300, 900, 2500].into_iter().flat_map(|ms| [(ms, false), (ms, true)]) {
        World::run(0, async |world| {
            let terminal =
                Terminal::start(&world, Settings { patience: GREAT_PATIENCE, ..Settings::default() }).await;
            let mut writer = terminal.stream.named_writer("till").await.unwrap();
            let host = terminal.rig.deployment.hosts().swap_remove(0);
            world.cut_one_way(&host.node, &terminal.node);
            let ack = writer.write(Sequence(1), "key", "once").await.unwrap();
            world.sleep(80 * MILLISECOND).await;
            world.heal();
            if restarts {
                host.crash();
                host.start();
            }
            world.sleep(delay_ms * MILLISECOND).await;
            assert!(world.release_copies() > 0);
            ack.await.unwrap();
            assert_eq!(writer.counts(), WriteCounts { stored: 1, skipped: 0 }, "{delay_ms} ms, {restarts}");
        });
    }
}

/// The writer stores an event and hears nothing, while other openings of its name each store one.
#[test]
fn an_event_is_left_uncounted_only_if_its_answer_was_lost_and_its_counter_dropped() {
    for (rivals, stored) in [(COUNTERS_PER_NAME - 1, 1), (COUNTERS_PER_NAME, 0)] {
        World::run(0, async |world| {
            let terminal =
                Terminal::start(&world, Settings { patience: GREAT_PATIENCE, ..Settings::default() }).await;
            let mut writer = terminal.stream.named_writer("till").await.unwrap();
            world.cut_one_way(&terminal.rig.deployment.hosts()[0].node, &terminal.node);
            let ack = writer.write(Sequence(1), "key", "once").await.unwrap();
            world.sleep(10 * MILLISECOND).await;
            for number in 2..2 + rivals {
                let mut rival = terminal.rig.stream.named_writer("till").await.unwrap();
                rival.write(Sequence(number), "key", "later").await.unwrap().await.unwrap();
            }
            world.sleep(3 * SECOND).await;
            world.heal();
            assert!(world.release_copies() > 0);
            ack.await.unwrap();
            writer.write(Sequence(100), "key", "last").await.unwrap().await.unwrap();
            assert_eq!(writer.counts(), WriteCounts { stored: stored + 1, skipped: 0 });
            assert_eq!(writer.uncounted(), 1 - stored);
        });
    }
}

#[test]
fn a_named_writer_counts_what_another_process_has_just_stored_as_skipped_even_if_the_log_is_slow() {
    World::run(0, async |world| {
        let terminal = Terminal::start(&world, Settings::default()).await;
        let mut writer = terminal.stream.named_writer("till").await.unwrap();
        let mut other = terminal.rig.stream.named_writer("till").await.unwrap();
        other.write(Sequence(1), "key", "once").await.unwrap().await.unwrap();
        // Any answer now waits for the log, behind another write.
        let servers = || terminal.rig.deployment.cluster.surviving_log_servers();
        servers().for_each(|server| server.node.disk().stall(true));
        let _behind = other.write(Sequence(2), "key", "later").await.unwrap();
        world.sleep(50 * MILLISECOND).await;
        let failures = world.count("client_append_failed");
        let mut ack = writer.write(Sequence(1), "key", "once").await.unwrap();
        assert!(world.env().timeout(700 * MILLISECOND, &mut ack).await.is_none());
        servers().for_each(|server| server.node.disk().stall(false));
        ack.await.unwrap();
        assert_eq!(writer.counts(), WriteCounts { stored: 0, skipped: 1 });
        assert!(world.count("datagram_held") > 0);
        assert_eq!(world.count("client_append_failed"), failures, "the answer was not believed");
    });
}

/// In a container with room for one writer, a named one writes to ten segments at once, and so would count as two.
async fn write_beyond_the_room(world: &World, settings: Settings) -> (Terminal, Vec<Result<()>>) {
    let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
    tuning.host.max_writers = 1;
    let terminal = Terminal::of(Rig::start(world, tuning, 64).await, settings).await;
    let mut writer = terminal.stream.named_writer("till").await.unwrap();
    world.sleep(SECOND).await;
    let (segments, mut acks) = (terminal.rig.segments().await, Vec::new());
    for (number, segment) in (1..=10).zip(segments) {
        let key = (0..).map(u32::to_le_bytes).find(|key| segment.range.contains(KeyHash::of(key))).unwrap();
        acks.push(writer.write(Sequence(number), key, "event").await.unwrap());
    }
    (terminal, join_all(acks).await)
}

/// A writer whose marks are in many segments counts as several. Once some are acknowledged there is room again.
#[test]
fn a_named_writers_datagram_that_finds_no_room_is_not_refused_since_a_copy_may_find_some() {
    for seed in 0..41 {
        World::run(seed, async |world| {
            let (terminal, answers) = write_beyond_the_room(&world, Settings::default()).await;
            let has_all = |copy: &Vec<u8>| match Datagram::decode(copy) {
                Ok((Datagram::Write { appends, .. }, _)) => appends.len() == 10,
                _ => false,
            };
            assert!(world.take_copies().iter().any(has_all), "the events went by a connection");
            assert_eq!(answers, vec![Ok(()); 10]);
            assert!(world.count("client_append_failed") > 0);
            assert_eq!(terminal.stored().await, FIRST_EVENTS + 10);
        });
    }
}

#[test]
fn a_named_writers_call_that_finds_no_room_is_refused_and_never_stored() {
    World::run(0, async |world| {
        let settings = Settings { datagrams: false, ..Settings::default() };
        let (terminal, answers) = write_beyond_the_room(&world, settings).await;
        let kinds = Vec::from_iter(answers.into_iter().map(|answer| answer.err().map(|error| error.kind())));
        assert_eq!(kinds, [&[None; 8][..], &[Some(ErrorKind::Refused); 2]].concat());
        world.sleep(10 * SECOND).await;
        assert_eq!(terminal.stored().await, FIRST_EVENTS + 8);
    });
}

#[test]
fn of_two_processes_that_are_turned_down_at_first_one_counts_the_event_as_skipped() {
    turn_down_two_processes_at_first(Settings::default());
}

#[test]
fn of_two_processes_without_datagrams_that_are_turned_down_at_first_one_counts_the_event_as_skipped() {
    turn_down_two_processes_at_first(Settings { datagrams: false, ..Settings::default() });
}

fn turn_down_two_processes_at_first(settings: Settings) {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning { hosts: 1, ..Tuning::default() }, 1).await;
        let (hosts, mut writers, mut acks) = (rig.deployment.host_addresses(), Vec::new(), Vec::new());
        for name in ["terminal-0", "terminal-1"] {
            let client =
                Client::connect_with(&world.node(name).env(), &hosts, settings.clone()).await.unwrap();
            let stream = client.stream("payments").await.unwrap();
            for _ in 0..FIRST_EVENTS {
                rig.send(&mut stream.writer(), 0..1, 0).await.await.unwrap();
                world.sleep(SECOND).await;
            }
            writers.push(stream.named_writer("till").await.unwrap());
        }
        let host = rig.deployment.hosts().swap_remove(0);
        rig.deployment.cluster.surviving_log_servers().for_each(|server| world.cut(&host.node, &server.node));
        host.crash();
        host.start();
        world.sleep(5 * SECOND).await;
        for writer in &mut writers {
            acks.push(writer.write(Sequence(1), "key", "once").await.unwrap());
        }
        world.sleep(3 * SECOND).await;
        assert!(world.count("client_append_failed") > 0);
        world.heal();
        try_join_all(acks).await.unwrap();
        let mut counts = Vec::from_iter(writers.iter().map(|writer| writer.counts()));
        counts.sort_by_key(|counts| counts.stored);
        assert_eq!(counts, [WriteCounts { stored: 0, skipped: 1 }, WriteCounts { stored: 1, skipped: 0 }]);
    });
}
