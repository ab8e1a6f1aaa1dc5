//! Writers that write one event at a time and never flush, and so take the path that has no task.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anabranch_client::{Ack, Client, ErrorKind, ScalePlan, Settings, Stream, Writer};
use anabranch_world::Conditions;
use futures::FutureExt;
use futures::future::{join, try_join_all};

use crate::cluster::meter::Meter;
use crate::events::{key, payload, read, require_exactly};
use crate::rig::{Cluster, run_with};
use crate::{MILLISECOND, SECOND};

/// After so many, a terminal has found every host.
const WARM_UP: u64 = 40;

struct Terminal {
    cluster: Cluster,
    meter: Arc<Meter>,
    client: Client,
    stream: Stream,
    writer: Writer,
}

impl Terminal {
    async fn start(cluster: &Cluster, segments: u32, settings: Settings) -> Self {
        cluster.stream("events", segments).await;
        let (meter, env) = Meter::on(cluster.world.node("terminal").env());
        let client = cluster.client_on(&env, settings).await;
        let stream = client.stream("events").await.unwrap();
        let mut terminal = Self { cluster: cluster.clone(), meter, client, writer: stream.writer(), stream };
        try_join_all(terminal.write(0..WARM_UP, SECOND / 10).await).await.unwrap();
        cluster.world.sleep(5 * SECOND).await;
        terminal
    }

    /// Pauses before each event, and waits for none.
    async fn write(&mut self, numbers: Range<u64>, pause: Duration) -> Vec<Ack> {
        let mut acks = Vec::new();
        for number in numbers {
            if !pause.is_zero() {
                self.cluster.world.sleep(pause).await;
            }
            acks.push(self.writer.write(key(number), payload(number)).await.unwrap());
        }
        acks
    }

    /// Requires that the event has left before its write returns.
    async fn write_alone(&mut self, number: u64) -> Ack {
        let before = self.meter.datagrams();
        let ack = self.writer.write(key(number), payload(number)).await.unwrap();
        assert_eq!(self.meter.datagrams(), before + 1);
        ack
    }
}

#[test]
fn a_lone_write_takes_one_datagram_one_timer_and_no_task() {
    run_with(true, 3, 3, async |cluster| {
        let mut terminal = Terminal::start(&cluster, 6, Settings::default()).await;
        let meter = terminal.meter.clone();
        let counts = || [meter.datagrams(), meter.timers(), meter.tasks()];
        let [datagrams, timers, tasks] = counts();
        try_join_all(terminal.write(WARM_UP..WARM_UP + 100, SECOND / 10).await).await.unwrap();
        assert_eq!(counts(), [datagrams + 100, timers + 100, tasks]);
        require_exactly(&read(&terminal.stream).await, 0..WARM_UP + 100);
    });
}

#[test]
fn events_that_come_in_bursts_go_on_sharing_a_datagram() {
    run_with(true, 3, 3, async |cluster| {
        let (mut terminal, mut datagrams) =
            (Terminal::start(&cluster, 1, Settings::default()).await, Vec::new());
        for first in (WARM_UP..WARM_UP + 30).step_by(3) {
            try_join_all(terminal.write(first..first + 3, Duration::ZERO).await).await.unwrap();
            datagrams.push((terminal.meter.datagrams(), terminal.meter.received_bytes()));
            cluster.world.sleep(SECOND / 10).await;
        }
        assert_eq!(datagrams[9], (datagrams[0].0 + 9, datagrams[0].1));
        require_exactly(&read(&terminal.stream).await, 0..WARM_UP + 30);
    });
}

#[test]
fn overlapping_lone_writes_keep_their_order_through_losses_scales_and_a_crash() {
    run_with(true, 4, 6, async |cluster| {
        let (mut terminal, world) =
            (Terminal::start(&cluster, 16, Settings::default()).await, &cluster.world);
        let stream = cluster.client("admin").await.stream("events").await.unwrap();
        world.set_conditions(Conditions { latency: 3 * MILLISECOND, ..Conditions::default() });
        world.set_mishap_chance(0.02);
        let trouble = async {
            for segments in [32, 4, 64, 2, 16] {
                world.sleep(2 * SECOND).await;
                stream.scale(ScalePlan::To(segments)).await.unwrap();
            }
            cluster.hosts[3].crash();
        };
        let (acks, ()) = join(terminal.write(WARM_UP..2000, 10 * MILLISECOND), trouble).await;
        try_join_all(acks).await.unwrap();
        require_exactly(&read(&stream).await, 0..2000);
        assert!(world.count("lone_write_overdue") > 0);
    });
}

#[test]
fn a_flush_waits_for_a_lone_write() {
    run_with(true, 3, 3, async |cluster| {
        let mut terminal = Terminal::start(&cluster, 6, Settings::default()).await;
        let ack = terminal.write_alone(WARM_UP).await;
        terminal.writer.flush().await.unwrap();
        assert_eq!(ack.now_or_never(), Some(Ok(())));
    });
}

#[test]
fn a_lone_write_outlives_its_answer_its_socket_and_its_client() {
    for disconnects in [false, true] {
        run_with(true, 3, 3, async |cluster| {
            let mut terminal = Terminal::start(&cluster, 6, Settings::default()).await;
            let ack = terminal.write_alone(WARM_UP).await;
            match disconnects {
                true => terminal.client.disconnect_for(Duration::ZERO),
                false => terminal.meter.lose_answers(1),
            }
            drop(terminal);
            assert_eq!(cluster.world.env().timeout(SECOND, ack).await, Some(Ok(())));
            let stream = cluster.client("admin").await.stream("events").await.unwrap();
            require_exactly(&read(&stream).await, 0..WARM_UP + 1);
        });
    }
}

#[test]
fn a_lone_write_that_passes_its_deadline_is_in_doubt_and_stops_its_writer() {
    run_with(true, 3, 3, async |cluster| {
        let settings = Settings { write_deadline: Some(SECOND / 2), ..Settings::default() };
        let mut terminal = Terminal::start(&cluster, 6, settings).await;
        let disks = ["log-0", "log-1", "log-2"].map(|name| cluster.world.node(name).disk());
        disks.iter().for_each(|disk| disk.stall(true));
        assert_eq!(terminal.write_alone(WARM_UP).await.await.unwrap_err().kind(), ErrorKind::Unknown);
        disks.iter().for_each(|disk| disk.stall(false));
        cluster.world.sleep(10 * SECOND).await;
        let refusal = terminal.writer.write("card", "12.50").await.err().map(|error| error.kind());
        assert_eq!(refusal, Some(ErrorKind::Unknown));
    });
}

/// Sends 20 lone writes that are far apart, each after `prepare`, and gives their mean wait.
async fn mean_wait(terminal: &mut Terminal, first: u64, prepare: impl AsyncFn()) -> Duration {
    let (world, mut waits) = (terminal.cluster.world.clone(), Duration::ZERO);
    for number in first..first + 20 {
        prepare().await;
        // Each meets the hosts' beat at another phase.
        let phase = Duration::from_micros(500 * (number - first));
        world.sleep(2 * SECOND - Duration::from_nanos(world.elapsed().subsec_nanos().into()) + phase).await;
        let sent = world.elapsed();
        terminal.write_alone(number).await.await.unwrap();
        waits += world.elapsed() - sent;
    }
    waits / 20
}

#[test]
fn a_lone_write_to_a_segment_that_has_moved_takes_one_more_round_trip() {
    run_with(true, 3, 3, async |cluster| {
        let mut terminal = Terminal::start(&cluster, 6, Settings::default()).await;
        let stream = cluster.client("admin").await.stream("events").await.unwrap();
        cluster.world.set_conditions(Conditions { latency: 3 * MILLISECOND / 2, ..Conditions::default() });
        let began = cluster.world.elapsed();
        for _ in 0..20 {
            terminal.client.routes().await.unwrap();
        }
        let round_trip = (cluster.world.elapsed() - began) / 20;
        let move_all = async || {
            let map = stream.map().await.unwrap();
            let (seal, ranges) = map.segments.iter().map(|it| (it.id, it.range)).unzip();
            stream.scale(ScalePlan::Replace { seal, ranges }).await.unwrap();
        };
        let usual = mean_wait(&mut terminal, WARM_UP, async || ()).await;
        let after_move = mean_wait(&mut terminal, WARM_UP + 20, move_all).await;
        println!("round trip {round_trip:?}, usual wait {usual:?}, after a move {after_move:?}");
        assert!(after_move < usual + round_trip * 3 / 2);
        require_exactly(&read(&stream).await, 0..WARM_UP + 40);
    });
}

#[test]
fn a_terminal_that_meets_one_sealed_segment_meets_no_other_of_that_scale() {
    run_with(true, 3, 3, async |cluster| {
        let mut terminal = Terminal::start(&cluster, 6, Settings::default()).await;
        let stream = cluster.client("admin").await.stream("events").await.unwrap();
        stream.scale(ScalePlan::To(24)).await.unwrap();
        let before = terminal.meter.datagrams();
        try_join_all(terminal.write(WARM_UP..WARM_UP + 60, SECOND / 10).await).await.unwrap();
        assert_eq!(terminal.meter.datagrams(), before + 61);
    });
}
