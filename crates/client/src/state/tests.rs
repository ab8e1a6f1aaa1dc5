use std::collections::BTreeMap;
use std::ops::Bound;
use std::os::unix::fs::FileExt;

use anabranch_model::{Timestamp, TxnId};
use fastrand::Rng;

use super::entry::{Alarm, Encoded, Entry};
use super::intake::Intake;
use super::layers::{Layers, decoded};
use super::sorter::Sorter;
use super::spill_file::{DiskResult, WRITTEN_BYTES};
use super::spill_map::SortKey;

type Model = BTreeMap<SortKey, Encoded>;

fn key(number: u32) -> SortKey {
    SortKey::hashed(format!("account-{number:0width$}", width = number as usize % 20).as_bytes())
}

fn contents(layers: &Layers) -> DiskResult<Model> {
    let (mut all, mut from) = (Model::new(), Bound::Unbounded);
    while let Some(key) = layers.first_key(from.as_ref())? {
        all.insert(key.clone(), layers.get(&key)?);
        from = Bound::Excluded(key);
    }
    all.retain(|_, entry| !entry.is_empty());
    Ok(all)
}

fn change_some(layers: &mut Layers, model: &mut Model, rng: &mut Rng) {
    for _ in 0..rng.usize(..60) {
        let (key, value) = (key(rng.u32(..200)), vec![rng.u8(..); rng.usize(..60)]);
        let timers = Vec::from_iter((rng.u8(..4) == 0).then(|| Timestamp(rng.u64(..100))));
        let expires_at = (rng.u8(..4) == 0).then(|| Timestamp(rng.u64(..100)));
        let entry = Entry { value: rng.bool().then_some(&value), expires_at, timers }.encode();
        layers.change(key.clone(), &layers.get_if_scheduled(&key).unwrap(), entry.clone()).unwrap();
        model.insert(key, entry);
    }
    Alarm::ALL.into_iter().for_each(|alarm| take_due(layers, model, alarm, Timestamp(rng.u64(..50))));
}

fn take_due(layers: &mut Layers, model: &mut Model, alarm: Alarm, now: Timestamp) {
    let mut due = Vec::from_iter(
        model.iter().filter_map(|(key, it)| Some((decoded(it).due(alarm)?, key.bytes.clone()))),
    );
    due.retain(|(time, _)| *time <= now);
    due.sort();
    let mut fired = Vec::new();
    while layers.next_due(alarm).is_some_and(|time| time <= now) {
        if let Some((key, entry)) = layers.poll_schedule(alarm, now, |_| true).unwrap() {
            fired.push((decoded(&entry).due(alarm).unwrap(), key.bytes.clone()));
            model.remove(&key);
            layers.change(key, &entry, Encoded::new()).unwrap();
        }
    }
    assert_eq!(fired, due);
    model.retain(|_, entry| !entry.is_empty());
}

#[test]
fn layers_agree_with_a_plain_map_through_commits_and_aborts_in_any_amount_of_memory() {
    for (seed, memory_bytes) in (0..12).zip([0, 8 << 10, 1 << 20].into_iter().cycle()) {
        let (mut rng, mut committed) = (Rng::with_seed(seed), Model::new());
        let mut layers = Layers::new(std::env::temp_dir(), memory_bytes);
        for txn in (0..30).map(TxnId) {
            let mut sealed = committed.clone();
            change_some(&mut layers, &mut sealed, &mut rng);
            layers.seal(txn);
            let mut next = sealed.clone();
            change_some(&mut layers, &mut next, &mut rng);
            assert_eq!(contents(&layers).unwrap(), next);
            layers.drop_changes().unwrap();
            if rng.u8(..3) == 0 {
                layers.on_abort(txn).unwrap();
            } else {
                layers.on_commit(txn);
                committed = sealed;
            }
            let start = rng.u64(..1 << 32);
            let released = start..start + rng.u64(..1 << 28);
            layers.remove_range(released.clone()).unwrap();
            committed.retain(|key, _| !released.contains(&key.number));
            assert_eq!(contents(&layers).unwrap(), committed);
        }
        assert_eq!(layers.cache.file.is_some(), memory_bytes < 1 << 20);
    }
}

#[test]
fn damage_anywhere_in_the_file_gives_an_error_or_the_right_state() {
    let (mut rng, mut errors) = (Rng::with_seed(1), 0);
    for _ in 0..20 {
        let (mut layers, mut model) = (Layers::new(std::env::temp_dir(), 64 << 10), Model::new());
        for number in 0..3000_u32 {
            let entry = Entry { value: Some(&number.to_le_bytes()), ..Entry::default() }.encode();
            layers.restore(key(number), entry.clone()).unwrap();
            model.insert(key(number), entry);
        }
        let file = &layers.cache.file.as_ref().unwrap().raw;
        for _ in 0..20 {
            file.write_all_at(&[rng.u8(..)], rng.u64(..file.metadata().unwrap().len())).unwrap();
        }
        match contents(&layers) {
            Ok(found) => assert_eq!(found, model),
            Err(_) => errors += 1,
        }
    }
    assert!(errors > 5, "only {errors} rounds hit a page that was in use");
}

/// Each key has several entries, some with timers, and some are deleted.
fn restore(layers: &mut Layers, keys: u32, rng: &mut Rng) -> Model {
    let (mut intake, mut model) = (Intake::default(), Model::new());
    for _ in 0..2 * keys {
        let (key, value) = (key(rng.u32(..keys)), vec![rng.u8(..); rng.usize(..200)]);
        let timers = Vec::from_iter(rng.bool().then(|| Timestamp(rng.u64(..1000))));
        let entry = Entry { value: (rng.u8(..4) > 0).then_some(&value), expires_at: None, timers }.encode();
        intake.add(layers, (key.clone(), entry.clone())).unwrap();
        model.insert(key, entry);
    }
    while !intake.finish_some(layers).unwrap() {}
    model.retain(|_, entry| !entry.is_empty());
    model
}

#[test]
fn a_restore_leaves_each_keys_last_entry_and_its_timer_in_any_amount_of_memory() {
    for (seed, memory_bytes) in (0..8).zip([0, 8 << 10, 64 << 10, 8 << 20].into_iter().cycle()) {
        let (mut layers, mut rng) = (Layers::new(std::env::temp_dir(), memory_bytes), Rng::with_seed(seed));
        let mut model = restore(&mut layers, 500, &mut rng);
        assert_eq!(contents(&layers).unwrap(), model);
        change_some(&mut layers, &mut model, &mut rng);
    }
}

#[test]
fn what_a_restore_writes_to_disk_is_in_proportion_to_the_state() {
    let [small, large] = [5_000, 40_000].map(|keys| {
        WRITTEN_BYTES.set(0);
        restore(&mut Layers::new(std::env::temp_dir(), 512 << 10), keys, &mut Rng::with_seed(1));
        WRITTEN_BYTES.get() / keys as usize
    });
    assert!(large < 2 * small, "{small} and {large} bytes for each key");
}

#[test]
fn damage_to_a_sorted_run_is_found() {
    let mut sorter = Sorter::new(std::env::temp_dir(), 8 << 10);
    (0..1000).for_each(|number| sorter.push((key(number), Encoded::from_slice(b"\x01value"))).unwrap());
    sorter.raw().write_all_at(b"damage", 20_000).unwrap();
    let all = sorter.finish().and_then(|mut sorted| {
        std::iter::from_fn(|| sorted.pop().transpose()).collect::<Result<Vec<_>, _>>()
    });
    assert!(all.is_err());
}
