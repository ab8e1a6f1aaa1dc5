//! The load on a raw log: appends in bursts, reads of any part, and truncations.

use std::convert::Infallible;
use std::time::Duration;

use anabranch_ledger::{Entry, Log, Parts, SpaceClass, Stopped};
use anabranch_model::Lsn;
use bytes::{Buf, Bytes};

use super::contest::{Contest, Phase};
use super::owner::{Owner, filling};
use crate::Chance;

const LONGEST_READ_GAP: Duration = Duration::from_secs(4);

pub async fn work(owner: &Owner, log: Log) -> Result<Infallible, Stopped> {
    owner.contest.history.lock().took_over(owner.epoch, log.acknowledged().0);
    check_last_entry_is_on_a_quorum(owner, &log);
    tokio::select! {
        biased;
        stopped = follow(owner, &log) => Err(stopped),
        never = write(owner, &log) => Ok(never),
        never = read(owner, &log) => Ok(never),
    }
}

/// An inherited entry must be as safe as an acknowledged one. Waiting for a wipe of its only copy to show that
/// it is not takes too much luck, so this looks at the disks, when no loss or later owner can have changed them.
fn check_last_entry_is_on_a_quorum(owner: &Owner, log: &Log) {
    let Contest { cluster, history, log: id, .. } = &*owner.contest;
    let is_untouched = owner.contest.latest_epoch() == owner.epoch && !cluster.has_lost_data();
    if is_untouched && log.start() < log.acknowledged() && owner.rng().one_in(4) {
        let last = log.acknowledged().0 - 1;
        let item = history.lock().item(owner.epoch, last).expect("it was proposed").to_be_bytes();
        let quorum = cluster.shape.copies / 2 + 1;
        let copies = cluster.disks_with(&item, quorum);
        assert!(
            copies == quorum,
            "owner {} of {id} inherited entry {last} on only {copies} disks",
            owner.epoch
        );
        owner.env.count("owner_saw_its_inheritance_on_disk");
    }
}

async fn follow(owner: &Owner, log: &Log) -> Stopped {
    loop {
        let outcome = log.acknowledgement(log.acknowledged()).await;
        owner.note_acknowledged(log.acknowledged().0);
        if let Err(stopped) = outcome {
            return stopped;
        }
    }
}

async fn write(owner: &Owner, log: &Log) -> Infallible {
    let mut rng = owner.rng();
    loop {
        for limit_bytes in
            (0..owner.burst(&mut rng)).map_while(|_| log.allowance(0).filter(|_| log.is_ready()))
        {
            let (item, body_bytes) = (rng.u64(..), owner.body_bytes(&mut rng).min(limit_bytes as usize));
            let place = owner.contest.history.lock().proposed(owner.epoch, item);
            // The item is there twice, so that one is whole on the disk wherever the journal splits the entry.
            let head = Bytes::from([item, body_bytes as u64, item].map(u64::to_be_bytes).concat());
            let space_class = if rng.one_in(20) { SpaceClass::Control } else { SpaceClass::Data };
            assert_eq!(log.append(head, filling(item, body_bytes).into(), space_class), Lsn(place));
            owner.check_memory(log);
        }
        if owner.lets_go(log, &mut rng) {
            let (start, end) = (log.start().0, log.acknowledged().0);
            let start = if owner.contest.phase() == Phase::Draining { end } else { rng.u64(start..=end) };
            log.truncate(Lsn(start), Lsn(rng.u64(start..=end)));
        }
        owner.env.sleep(owner.gap(&mut rng)).await;
    }
}

async fn read(owner: &Owner, log: &Log) -> Infallible {
    let mut rng = owner.rng();
    let check = |entry: &Entry, parts| {
        let mut head = entry.head.clone();
        let (item, body_bytes) = (head.get_u64(), head.get_u64() as usize);
        owner.contest.history.lock().read(owner.epoch, entry.info.lsn.0, item);
        assert!(
            parts == Parts::Heads || entry.body == filling(item, body_bytes),
            "an entry's body has changed"
        );
    };
    owner.read(log, Lsn(0)..log.acknowledged(), Parts::Whole, |entry| check(entry, Parts::Whole)).await;
    owner.note_inheritance_checked();
    loop {
        owner.env.sleep(LONGEST_READ_GAP / 20 + rng.span(LONGEST_READ_GAP)).await;
        let (end, parts) = (log.acknowledged().0, rng.pick(&[Parts::Heads, Parts::Whole]));
        let first = end - rng.up_to(end, 6);
        owner.read(log, Lsn(first)..Lsn(end.min(first + 20)), parts, |entry| check(entry, parts)).await;
    }
}
