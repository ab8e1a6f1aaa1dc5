use std::cell::Cell;
use std::cmp::Ordering;
use std::hash::{Hash, Hasher};

use anabranch_model::codec;

use super::*;

thread_local!(static COMPARISONS: Cell<u64> = const { Cell::new(0) });

/// All have one hash, as ids that a client has searched for would. Comparing two is counted.
#[derive(Clone, Copy, Default, Eq, Serialize, Deserialize)]
struct ChosenId(u64);

impl Hash for ChosenId {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl Ord for ChosenId {
    fn cmp(&self, other: &Self) -> Ordering {
        COMPARISONS.set(COMPARISONS.get() + 1);
        self.0.cmp(&other.0)
    }
}

impl PartialOrd for ChosenId {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for ChosenId {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

#[test]
fn writers_whose_ids_were_chosen_to_collide_take_little_work_to_replay_and_to_restore() {
    const WRITERS: u64 = 10_000;
    let mut writers = ByStream::default();
    (0..WRITERS).for_each(|id| _ = writers.insert((StreamId(1), ChosenId(id)), id));
    let restored: ByStream<ChosenId, u64> = codec::decode(&codec::encode(&writers)).unwrap();
    assert_eq!(restored.values().count() as u64, WRITERS);
    let each = COMPARISONS.get() / WRITERS;
    assert!(each < 100, "each writer took {each} comparisons");
}
