//! Random writes, truncations, crashes and damage, checked against a model of what the server has promised.
//!
//! Set `SEED` to run one seed, or `SEEDS` to run more.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anabranch_model::{LedgerNumber, Lsn};
use anabranch_wire::calls::log_server::{Entry, SpaceClass, Stored};
use fastrand::Rng;
use futures::FutureExt;

use crate::rig::{FILE_BYTES, PEN, Pen, QUIET, Rig, with_server};

const ROUNDS: u64 = 12;

/// One ledger, as its owner knows it.
struct Model {
    pen: Pen,
    sent: BTreeMap<u64, Entry>,
    /// Acknowledged, or told of. These may never be lost without a sign.
    promised: BTreeSet<u64>,
}

struct Run<'a> {
    rig: &'a mut Rig,
    rng: Rng,
    ledgers: Vec<Model>,
    flips_bits: bool,
}

impl Run<'_> {
    /// Starts a ledger for each log, and sends entries until a fault cuts it short.
    async fn write_and_fail(&mut self, round: u64) {
        let mut replies = Vec::new();
        for pen in [PEN, QUIET] {
            let first = Lsn(round * 100);
            let pen = Pen { ledger: LedgerNumber(round), first, space_class: SpaceClass::Reclaim, ..pen };
            self.ledgers.push(Model { pen, sent: BTreeMap::new(), promised: BTreeSet::new() });
        }
        for _ in 0..self.rng.usize(..30) {
            let index = self.ledgers.len() - self.rng.usize(1..=2);
            let model = &mut self.ledgers[index];
            let most_bytes = self.rng.choice([10, 600, 3000, FILE_BYTES as usize * 3 / 2]).unwrap();
            let lsn = model.pen.first.0 + model.sent.len() as u64;
            let entry = Pen { body_bytes: self.rng.usize(..most_bytes), ..model.pen }.entry(lsn);
            replies.push((index, lsn, self.rig.send(model.pen, entry.clone())));
            model.sent.insert(lsn, entry);
            if self.rng.u8(..60) == 0 {
                self.rig.disk.fail_next_sync();
            }
            self.rig.world.sleep(Duration::from_micros(self.rng.u64(..2000))).await;
        }
        self.fail().await;
        for (index, lsn, reply) in replies {
            if let Some(Ok(Stored::Durable(_))) = reply.now_or_never() {
                let model = &mut self.ledgers[index];
                model.promised.extend(model.pen.first.0..=lsn);
            }
        }
    }

    async fn fail(&mut self) {
        if self.flips_bits && self.rng.bool() {
            // Until the mark has passed it, damage to the last batch cannot be told from a torn write.
            self.rig.idle().await;
            self.rig.disk.flip_any_bit();
        }
        loop {
            if self.rng.bool() {
                self.rig.node.crash()
            } else {
                self.rig.node.lose_power()
            }
            self.rig.world.sleep(Duration::from_millis(100)).await;
            if self.rng.u8(..3) > 0 {
                return;
            }
            let _start = self.rig.launch();
            self.rig.world.sleep(Duration::from_micros(self.rng.u64(..15_000))).await;
        }
    }

    /// Reads everything back, and repairs what damage has taken.
    async fn check(&mut self, kept_lineage: bool) {
        assert!(kept_lineage || self.flips_bits, "a crash alone cost the lineage");
        assert!(self.rig.disk.used_bytes() <= self.rig.settings.budget_bytes);
        for model in &mut self.ledgers {
            let tail = self.rig.fence(model.pen).await;
            assert!(self.flips_bits || (!tail.damaged && tail.held.len() <= 1), "{tail:?}");
            model.promised.extend(tail.held.iter().flat_map(|run| run.start.0..run.end.0));
            for &lsn in &model.promised {
                let sent = model.sent.get(&lsn).expect("only what was sent, and is not truncated, is held");
                match &self.rig.read(model.pen, lsn..lsn + 1).await[..] {
                    [entry] => assert!(entry == sent, "entry {lsn} has changed"),
                    _ => {
                        assert!(self.flips_bits, "entry {lsn} is lost: {tail:?}");
                        assert!(!kept_lineage || Lsn(lsn) < tail.end, "entry {lsn} is lost without a sign");
                        let repaired = self.rig.write_back(model.pen, std::slice::from_ref(sent)).await;
                        assert!(matches!(repaired, Stored::Durable(_)), "{repaired:?}");
                    }
                }
            }
        }
    }

    /// Each log keeps part of a recent ledger, and all after it.
    async fn truncate(&mut self) {
        let keep = self.ledgers.len().min(2 * self.rng.usize(1..=2));
        self.ledgers.drain(..self.ledgers.len() - keep);
        for model in &mut self.ledgers[..2] {
            let Some(start) =
                self.rng.choice(model.promised.iter().copied()).or(model.sent.keys().next().copied())
            else {
                continue;
            };
            self.rig.truncate(model.pen, start).await;
            model.sent.retain(|&lsn, _| lsn >= start);
            model.promised.retain(|&lsn| lsn >= start);
        }
    }
}

fn run(seed: u64) -> BTreeMap<&'static str, u64> {
    with_server(seed, async |rig| {
        rig.settings.budget_bytes = 2 << 20;
        rig.start().await;
        let mut run = Run { rng: rig.world.rng(), rig, ledgers: Vec::new(), flips_bits: seed % 2 == 1 };
        for round in 1..=ROUNDS {
            run.write_and_fail(round).await;
            let lineage = run.rig.identity.lineage;
            // A sync that was set to fail may have been left for this start.
            if run.rig.launch().await.unwrap().is_err() {
                run.rig.launch().await.unwrap().unwrap();
            }
            run.rig.learn_identity().await;
            run.check(run.rig.identity.lineage == lineage).await;
            run.truncate().await;
        }
        run.rig.world.counts()
    })
}

#[test]
fn nothing_promised_is_lost_to_crashes_and_nothing_is_lost_to_damage_without_a_sign() {
    let number = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    if let Some(seed) = number("SEED") {
        run(seed);
        return;
    }
    let reached: BTreeSet<_> =
        (0..number("SEEDS").unwrap_or(300)).flat_map(|seed| run(seed).into_keys()).collect();
    for event in [
        "journal_batch_torn",
        "journal_summary_damaged",
        "log_server_lineage_broken",
        "log_server_read_damaged_entry",
    ] {
        assert!(reached.contains(event), "no seed reached {event}");
    }
}
