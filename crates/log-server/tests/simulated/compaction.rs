//! The reserve is kept low, so that files are compacted all the time, under reads, rolls, truncations, crashes and damage.
//!
//! Set `SEED` to run one seed, or `SEEDS` to run more.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anabranch_model::{ContainerId, LedgerNumber, LogId, Lsn, OwnerEpoch};
use anabranch_wire::calls::log_server::{Entry, GetReplicaStatus, LogStart, SpaceClass, Stored};
use fastrand::Rng;
use futures::FutureExt;

use crate::rig::{FILE_BYTES, PEN, Pen, Rig, with_server};

const ROUNDS: u64 = 12;
const CONTROLLER: Pen = Pen { log: LogId::Controller, space_class: SpaceClass::Reclaim, ..PEN };

/// One ledger, as its owner knows it.
struct Model {
    pen: Pen,
    /// Acknowledged, or told of. These may never be lost without a sign.
    promised: BTreeMap<u64, Entry>,
    /// It may or may not have been stored.
    in_doubt: Option<Entry>,
    next: u64,
}

impl Model {
    fn new(pen: Pen) -> Self {
        Self { pen, promised: BTreeMap::new(), in_doubt: None, next: pen.first.0 }
    }

    /// Tells whether it was stored. This may be cut short.
    async fn append(&mut self, rig: &Rig, body_bytes: usize) -> bool {
        let entry = self.in_doubt.get_or_insert_with(|| Pen { body_bytes, ..self.pen }.entry(self.next));
        let is_stored = matches!(rig.send(self.pen, entry.clone()).await, Ok(Stored::Durable(_)));
        if is_stored {
            self.promised.insert(self.next, self.in_doubt.take().unwrap());
            self.next += 1;
        }
        is_stored
    }

    /// Forgets first, so that this too may be cut short.
    async fn truncate(&mut self, rig: &Rig, start: u64) {
        self.promised.retain(|&lsn, _| lsn >= start);
        rig.record_start(self.pen, start).await;
        let start = LogStart { ledger: self.pen.ledger, lsn: Lsn(start) };
        rig.peer.call(&GetReplicaStatus { start, ..GetReplicaStatus::of(self.pen.log) }).await.ok();
    }
}

struct Run {
    rng: Rng,
    controller: Model,
    /// Each container's ledgers, oldest first.
    containers: Vec<Vec<Model>>,
    flips_bits: bool,
}

impl Run {
    async fn work(&mut self, rig: &Rig) {
        let Self { rng, controller, containers, flips_bits } = self;
        let mut others_rng = rng.fork();
        let take_over = async {
            loop {
                let is_stored = controller.append(rig, others_rng.usize(..9000)).await;
                let room = rig.peer.call(&GetReplicaStatus::of(LogId::Controller)).await.map(|it| it.room);
                if !is_stored || (room.is_ok_and(|it| it.control_bytes == 0) && others_rng.u8(..4) == 0) {
                    let first = controller.promised.keys().next().copied().unwrap_or(controller.next);
                    controller.truncate(rig, controller.next.min(first + others_rng.u64(1..6))).await;
                }
            }
        };
        let write_and_read = async {
            loop {
                let ledgers = rng.choice(containers.iter_mut()).unwrap();
                let open = ledgers.last_mut().unwrap();
                match rng.u8(..100) {
                    0 => {
                        let start = rng.u64(open.pen.first.0..=open.next);
                        ledgers.drain(..ledgers.len() - 1);
                        ledgers[0].truncate(rig, start).await;
                    }
                    1..3 => {
                        let kept = open.promised.keys().next().copied().unwrap_or(open.next);
                        let first = Lsn(open.next.saturating_sub(rng.u64(..3)).max(kept));
                        let (ledger, owner) =
                            (LedgerNumber(open.pen.ledger.0 + 1), OwnerEpoch(open.pen.owner.0 + 1));
                        let pen = Pen { ledger, owner, first, ..open.pen };
                        open.promised.retain(|&lsn, _| lsn < first.0);
                        ledgers.push(Model::new(pen));
                        let later_ledgers = vec![LogStart { ledger, lsn: first }];
                        rig.peer
                            .call(&GetReplicaStatus { later_ledgers, ..GetReplicaStatus::of(pen.log) })
                            .await
                            .ok();
                    }
                    3..40 => {
                        let most_bytes =
                            rng.choice([1, 100, 100, 600, 600, FILE_BYTES as usize / 3]).unwrap();
                        open.append(rig, rng.usize(..most_bytes)).await;
                    }
                    _ => {
                        let model = rng.choice(ledgers.iter()).unwrap();
                        let Some(&first) = model.promised.keys().next() else { continue };
                        let Some(read) =
                            rig.try_read(model.pen, first..first + model.promised.len() as u64).await
                        else {
                            continue;
                        };
                        assert!(read.iter().eq(model.promised.values().take(read.len())));
                        assert!(*flips_bits || read.len() == model.promised.len(), "a read stopped short");
                    }
                }
            }
        };
        futures::future::join(take_over, write_and_read).await;
    }

    async fn work_and_fail(&mut self, rig: &mut Rig) {
        let (mut rng, flips_bits) = (self.rng.fork(), self.flips_bits);
        let wait = async {
            rig.world.sleep(Duration::from_millis(rng.u64(..600))).await;
            if flips_bits && rng.u8(..4) == 0 {
                rig.disk.flip_any_bit();
                // Until the mark has passed it, damage to the last batch cannot be told from a torn write.
                rig.idle().await;
            }
            let (copied, end) =
                (rig.world.count("journal_entry_copied"), rig.world.elapsed() + Duration::from_secs(1));
            while rig.world.count("journal_entry_copied") == copied && rig.world.elapsed() < end {
                rig.world.sleep(Duration::from_micros(300)).await;
            }
            if rng.u8(..4) == 0 {
                rig.disk.fail_next_sync();
            }
            let most_micros = rng.choice([1, 1500, 8000]).unwrap();
            rig.world.sleep(Duration::from_micros(rng.u64(..most_micros))).await;
        };
        futures::select_biased! {
            () = wait.fuse() => {}
            () = self.work(rig).fuse() => {}
        }
        loop {
            if rng.bool() {
                rig.node.crash()
            } else {
                rig.node.lose_power()
            }
            rig.world.sleep(Duration::from_millis(100)).await;
            if rng.u8(..3) > 0 {
                return;
            }
            let _start = rig.launch();
            rig.world.sleep(Duration::from_micros(rng.u64(..25_000))).await;
        }
    }

    /// Reads everything back. What damage has taken is repaired, if there is room.
    async fn check(&mut self, rig: &Rig, kept_lineage: bool) {
        assert!(kept_lineage || self.flips_bits, "a crash alone cost the lineage");
        let logs = self
            .containers
            .iter_mut()
            .map(|it| &mut it[..])
            .chain([std::slice::from_mut(&mut self.controller)]);
        for ledgers in logs {
            let owner = ledgers.last().unwrap().pen.owner;
            for model in ledgers {
                let pen = Pen { owner, ..model.pen };
                let tail = rig.fence(pen).await;
                assert!(self.flips_bits || !tail.damaged, "{tail:?}");
                assert!(tail.acknowledged.0 <= model.next, "{tail:?}");
                let mut lost = Vec::new();
                for (&lsn, sent) in &model.promised {
                    match &rig.read(pen, lsn..lsn + 1).await[..] {
                        [entry] => assert!(entry == sent, "entry {lsn} has changed"),
                        _ => {
                            assert!(self.flips_bits, "entry {lsn} is lost: {tail:?}");
                            assert!(
                                !kept_lineage || Lsn(lsn) < tail.end,
                                "entry {lsn} is lost without a sign"
                            );
                            let repair = rig.write_back(pen, std::slice::from_ref(sent)).await;
                            lost.extend((!matches!(repair, Stored::Durable(_))).then_some(lsn));
                        }
                    }
                }
                model.promised.retain(|&lsn, _| Some(lsn) > lost.last().copied());
            }
        }
    }
}

fn run(seed: u64) -> BTreeMap<&'static str, u64> {
    with_server(seed, async |rig| {
        let container = |id| vec![Model::new(Pen { log: LogId::Container(ContainerId(id)), ..CONTROLLER })];
        let mut run = Run {
            rng: rig.world.rng(),
            controller: Model::new(CONTROLLER),
            containers: (0..3).map(container).collect(),
            flips_bits: seed % 2 == 1,
        };
        for _ in 0..ROUNDS {
            run.work_and_fail(rig).await;
            let lineage = rig.identity.lineage;
            if run.rng.u8(..3) == 0 {
                rig.settings.budget_bytes = run.rng.u64(10..32) * FILE_BYTES;
            }
            // A sync that was set to fail may have been left for this start.
            if rig.launch().await.unwrap().is_err() {
                rig.launch().await.unwrap().unwrap();
            }
            rig.learn_identity().await;
            run.check(rig, rig.identity.lineage == lineage).await;
        }
        rig.world.counts()
    })
}

#[test]
fn nothing_promised_is_lost_while_files_are_compacted() {
    let number = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    if let Some(seed) = number("SEED") {
        run(seed);
        return;
    }
    let reached: BTreeSet<_> =
        (0..number("SEEDS").unwrap_or(20)).flat_map(|seed| run(seed).into_keys()).collect();
    for event in ["journal_file_compacted", "journal_batch_torn"] {
        assert!(reached.contains(event), "no seed reached {event}");
    }
}
