//! Reads ahead for a replay, within a bound on memory.
//!
//! Heads lie far apart on a server's disk, so several stretches of them are asked for at once. Most heads are small,
//! but a snapshot's are not. So a stretch that has gathered its share of bytes waits until those have been replayed.

use std::ops::Range;

use anabranch_model::Lsn;
use anabranch_wire::calls::log_server::Entry;
use futures::StreamExt;
use futures::stream::FuturesOrdered;

use crate::Stopped;

const ENTRIES_PER_STRETCH: u64 = 256;
const STRETCHES_AT_ONCE: usize = 4;
/// It may be passed by one read.
const BYTES_PER_STRETCH: usize = 8 << 20;

/// Gives each of `entries` to `replay`, in order. `read` gives one or more from the start of a range.
pub(crate) async fn for_each<F: Future<Output = Result<Vec<Entry>, Stopped>>>(
    entries: Range<Lsn>,
    read: impl Fn(Range<Lsn>) -> F,
    mut replay: impl FnMut(Entry) -> Result<(), Stopped>,
) -> Result<(), Stopped> {
    let (mut unasked, mut stretches) = (entries, FuturesOrdered::new());
    loop {
        while stretches.len() < STRETCHES_AT_ONCE && !unasked.is_empty() {
            let end = unasked.end.min(unasked.start + ENTRIES_PER_STRETCH);
            stretches.push_back(gather(unasked.start..end, &read));
            unasked.start = end;
        }
        let Some((heads, rest)) = stretches.next().await.transpose()? else { return Ok(()) };
        if !rest.is_empty() {
            stretches.push_front(gather(rest, &read));
        }
        for entry in heads {
            replay(entry)?;
            // An entry holds what its owner did in one go. A node that did many such at once would be found silent, and
            // so would each that took its place.
            tokio::task::yield_now().await;
        }
    }
}

/// Gives the front of a stretch, and what is left of it.
async fn gather<F: Future<Output = Result<Vec<Entry>, Stopped>>>(
    mut unread: Range<Lsn>,
    read: &impl Fn(Range<Lsn>) -> F,
) -> Result<(Vec<Entry>, Range<Lsn>), Stopped> {
    let (mut heads, mut bytes) = (Vec::new(), 0);
    while !unread.is_empty() && bytes < BYTES_PER_STRETCH {
        let entries = read(unread.clone()).await?;
        unread.start += entries.len() as u64;
        bytes += entries.iter().map(Entry::bytes).sum::<usize>();
        heads.extend(entries);
    }
    Ok((heads, unread))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::time::Duration;

    use anabranch_world::World;
    use bytes::Bytes;

    use super::*;

    const ENTRIES: u64 = 1500;
    const READ_BYTES: usize = 2 << 20;

    /// Replays heads of one size, from reads that end in any order. Gives the most that were held at once.
    fn most_held(head_bytes: usize) -> usize {
        let like = Entry::new(Lsn(0), vec![0; head_bytes].into(), Bytes::new());
        World::run(0, async move |world| {
            let (env, held, mut most, mut next) = (world.env(), Cell::new(0), 0, Lsn(0));
            let read = async |unread: Range<Lsn>| {
                env.sleep(Duration::from_micros(env.random() % 1000)).await;
                let mut entries =
                    vec![like.clone(); (READ_BYTES / head_bytes).min((unread.end - unread.start) as usize)];
                entries.iter_mut().zip(unread.start.0..).for_each(|(entry, lsn)| entry.info.lsn = Lsn(lsn));
                held.set(held.get() + entries.len());
                Ok(entries)
            };
            let replay = |entry: Entry| {
                assert_eq!(entry.info.lsn, next);
                (next, most) = (next.next(), most.max(held.replace(held.get() - 1)));
                Ok(())
            };
            for_each(Lsn(0)..Lsn(ENTRIES), &read, replay).await.unwrap();
            assert_eq!(next, Lsn(ENTRIES));
            most
        })
    }

    /// A node that answers no probe for half a second is replaced, and one entry may hold many milliseconds of work.
    #[test]
    fn other_work_runs_between_any_two_entries() {
        World::run(0, async |_| {
            let (unbroken, most) = (Cell::new(0), Cell::new(0));
            let entry = |lsn| Entry::new(Lsn(lsn), Bytes::new(), Bytes::new());
            let read = async |unread: Range<Lsn>| Ok((unread.start.0..unread.end.0).map(entry).collect());
            let replay = |_| {
                unbroken.set(unbroken.get() + 1);
                most.set(most.get().max(unbroken.get()));
                Ok(())
            };
            let mut replaying = std::pin::pin!(for_each(Lsn(0)..Lsn(ENTRIES), &read, replay));
            let in_turns = std::future::poll_fn(|context| {
                unbroken.set(0);
                replaying.as_mut().poll(context)
            });
            in_turns.await.unwrap();
            assert_eq!(most.get(), 1);
        });
    }

    #[test]
    fn small_heads_are_read_several_stretches_ahead() {
        assert!(most_held(100) > ENTRIES_PER_STRETCH as usize);
    }

    #[test]
    fn a_large_snapshot_is_replayed_in_order_without_being_held_whole() {
        let part_bytes = 512 << 10;
        let held_bytes = most_held(part_bytes) * part_bytes;
        assert!(held_bytes <= 40 << 20, "{held_bytes} bytes were held");
    }
}
