//! A read of one key in a topic.
//!
//! Kafka's producers choose partitions as they like, so the key may be in any, and the reader goes through them all. Its
//! position would then pass for that of any other reader, which would miss what this one has left out. So it lacks one
//! hash, which the key decides, and under which none of the key's records can lie.

use anabranch_model::{Error, KeyHash, KeyRange, Place, Position, Result};
use anabranch_records::Partition;

use crate::{Stream, position};

/// The hashes on either side of the one that the key's positions lack.
fn covered_by(key: &[u8]) -> impl Iterator<Item = KeyRange> {
    let hash = KeyHash::of(key);
    let is_taken = Partition::near(hash).keys_with_marker().contains(hash);
    let lacking = u64::from(hash.0) ^ if is_taken { 2 } else { 1 };
    [KeyRange::new(0, lacking), KeyRange::new(lacking + 1, KeyRange::ALL.end())].into_iter().flatten()
}

/// Leaves out the key's one hash.
pub fn narrow(position: &mut Position, key: &[u8]) {
    let places: Vec<Place> =
        covered_by(key).flat_map(|keys| position::within(&position.places, keys)).collect();
    position.places = places;
}

/// Refuses the position of any other key's reader. `None` stands for a reader of all keys, or of a share.
pub fn require_own(position: &Position, key: Option<&[u8]>) -> Result<()> {
    let is_of_a_key =
        position.places.iter().map(|it| it.range.width()).sum::<u64>() == KeyRange::ALL.width() - 1;
    if is_of_a_key && key.is_none_or(|key| require_covers(position, key).is_err()) {
        let why = "that position does not cover these keys, since it came from a read of one other key";
        return Err(Error::Invalid(why.into()));
    }
    Ok(())
}

pub fn require_covers(position: &Position, key: &[u8]) -> Result<()> {
    covered_by(key).try_for_each(|keys| position.require_covers(keys))
}

/// A position that has only the partition which Java would choose has read none of the others. Readers of release 0.4.0
/// saved those.
pub async fn widen(stream: &Stream, from: Position, key: &[u8], partitions: u32) -> Result<Position> {
    if require_covers(&from, key).is_ok() {
        return Ok(from);
    }
    from.require_covers(Partition::for_record_key(key, partitions).keys_with_marker())?;
    Ok(position::extended(&from, &stream.head().await?))
}
