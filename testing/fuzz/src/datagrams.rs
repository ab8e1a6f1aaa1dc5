//! Datagrams with right checksums and bent contents, against a host.
//!
//! It may store what it is sent. But it must answer only writes of its own cluster, probes and enquiries, each at most once
//! and at little more than its size, and every stream must stay fit to use, also once the logs have been replayed.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use anabranch_model::*;
use anabranch_platform::{DatagramRole, DatagramSocket};
use anabranch_sim::pipeline::{Deployment, Tuning};
use anabranch_wire::calls::events::{Append, Sequenced, Source};
use anabranch_wire::datagram::{Answer, Datagram, DatagramId, MAX_DATAGRAM_BYTES};
use anabranch_world::World;

use crate::rig::{event_in, restart, use_every_stream};
use crate::{Dice, SECOND};

/// A sender's address can be forged, so a host must be of little use for flooding someone else.
const MOST_AMPLIFICATION: usize = 6;

struct Sender {
    udp: Box<dyn DatagramSocket>,
    host: SocketAddr,
    /// The ids that may be answered, each with the size of its datagram.
    answerable: BTreeMap<u64, Vec<usize>>,
}

pub fn datagrams(mut dice: Dice) {
    World::run(0, async |world| {
        let deployment = Deployment::start(&world, Tuning { hosts: 2, ..Tuning::default() }).await;
        let (client, env) = (deployment.client().await, world.env());
        let stream =
            deployment.finish("a stream", client.create_stream("events", 4, Default::default())).await;
        let segments = stream.map().await.expect("nothing has failed").segments.clone();
        let host = env.resolve(&deployment.host_addresses()[0]).await.expect("it exists");
        let udp = env.open_datagram_socket(DatagramRole::Calling(host)).expect("some port is free");
        let mut sender = Sender { udp, host, answerable: BTreeMap::new() };
        let mut answer = sender.probe(&world, 0).await;
        let cluster = answer.cluster;
        for number in 1.. {
            if !dice.has_more() {
                break;
            }
            let (id, segment) = (DatagramId(number), dice.pick(&segments));
            let (events, count) = (event_in(segment.range), dice.pick(&[1, 1, 2, 0, 12]));
            let appends = vec![append(segment, events.len(), number, &mut dice); count];
            let datagram = match dice.below(12) {
                2 | 3 => Datagram::Enquiry(DatagramId(number - 1)),
                4 => Datagram::Held(id),
                0 => Datagram::Probe(id),
                1 => Datagram::Answer(answer.clone()),
                5 => Datagram::WatchRoutes { id, cluster, known_routes: 0, wait_ms: 2000 },
                _ => Datagram::Write { id, cluster, known_routes: 0, appends },
            };
            let bytes = dice.bend(datagram).encode(&vec![events; count]).unwrap_or_default();
            sender.send(&bend_behind_the_checksum(bytes, &mut dice), cluster);
            world.sleep(dice.pick(&[SECOND / 100, SECOND / 1000, SECOND])).await;
            answer = sender.take_answers().unwrap_or(answer);
        }
        world.sleep(2 * SECOND).await;
        sender.take_answers();
        sender.probe(&world, env.random()).await;
        restart(deployment.hosts().iter().chain(&deployment.controllers));
        deployment.finish("using the streams", use_every_stream(&client)).await;
    });
}

fn append(
    Segment { id: segment, container, .. }: Segment,
    bytes: usize,
    number: u64,
    dice: &mut Dice,
) -> Append {
    let sequenced = Sequenced {
        writer: WriterId::Anonymous([1; 16]),
        opening: None,
        previous: Sequence(0),
        first: Sequence(number),
        last: Sequence(number),
        acknowledged: Sequence(0),
        oldest_stamp: Timestamp(number),
        newest_stamp: Timestamp(number),
    };
    let source = match dice.below(12) {
        10 => Source::Writer(Sequenced {
            writer: WriterId::Named(WriterName([1; 16]), Default::default()),
            ..sequenced
        }),
        11 => Source::Shadow {
            txn: TxnId(1),
            participant: Participant(0),
            offset: Offset(0),
            permit: Default::default(),
        },
        _ => Source::Writer(sequenced),
    };
    Append { container, segment, bytes: bytes as u32, source, caller: Default::default() }
}

pub fn bend_behind_the_checksum(datagram: Vec<u8>, dice: &mut Dice) -> Vec<u8> {
    let mut rest = datagram.get(size_of::<Checksum>()..).unwrap_or_default().to_vec();
    match dice.below(12) {
        8 => rest = dice.bend_bytes(&rest),
        9 => dice.spoil(&mut rest),
        10 => rest.truncate(dice.below(rest.len())),
        11 => rest.resize(dice.below(2 * MAX_DATAGRAM_BYTES), 0),
        _ => {}
    }
    [&Checksum::of(&rest).0.to_le_bytes()[..], &rest].concat()
}

impl Sender {
    fn send(&mut self, bytes: &[u8], own_cluster: ClusterId) {
        let datagram = Datagram::decode(bytes).map(|(datagram, _)| datagram);
        println!("{datagram:?}");
        let is_a_writers = |append: &Append| matches!(append.source, Source::Writer(_));
        let answerable = match datagram {
            Ok(Datagram::Probe(id) | Datagram::Enquiry(id)) => Some(id),
            Ok(Datagram::WatchRoutes { id, cluster, .. }) => (cluster == own_cluster).then_some(id),
            Ok(Datagram::Write { id, cluster, appends, .. }) => {
                (cluster == own_cluster && appends.iter().all(is_a_writers)).then_some(id)
            }
            _ => None,
        };
        answerable.inspect(|id| self.answerable.entry(id.0).or_default().push(bytes.len()));
        self.udp.send(self.host, bytes);
    }

    /// Gives the last.
    fn take_answers(&mut self) -> Option<Answer> {
        let (mut room, mut last) = ([0; MAX_DATAGRAM_BYTES], None);
        while let Some((bytes, _)) = self.udp.take(&mut room) {
            let id = match Datagram::decode(&room[..bytes]) {
                Ok((Datagram::Answer(answer), [])) => last.insert(answer).id,
                Ok((Datagram::Answers(answers), [])) => {
                    let mut cause = |id: DatagramId| {
                        let size = self.answerable.get_mut(&id.0).and_then(Vec::pop);
                        size.unwrap_or_else(|| panic!("nothing called for an answer about {id:?}"))
                    };
                    let sent_bytes: usize = answers.iter().map(|answer| cause(answer.id)).sum();
                    assert!(bytes <= sent_bytes * MOST_AMPLIFICATION, "{bytes} bytes answered {sent_bytes}");
                    continue;
                }
                Ok((Datagram::Held(id) | Datagram::NotHeld(id), [])) => id,
                other => panic!("a host sent {other:?}"),
            };
            let sizes = self.answerable.entry(id.0).or_default();
            sizes.sort_unstable();
            let cause = sizes.iter().position(|size| bytes <= size * MOST_AMPLIFICATION);
            sizes.remove(cause.unwrap_or_else(|| panic!("nothing called for {bytes} bytes about {id:?}")));
        }
        last
    }

    async fn probe(&mut self, world: &World, id: u64) -> Answer {
        let probe = Datagram::Probe(DatagramId(id)).encode(&[]).expect("a probe is small");
        self.send(&probe, ClusterId(0));
        world.sleep(SECOND).await;
        self.take_answers().expect("a probe is answered")
    }
}
