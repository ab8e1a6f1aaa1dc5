//! Copies segments from their containers into the target's objects.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use anabranch_client::Client;
use anabranch_host::backup::{Copied, NewObject, StreamCopy, Uploader, Wanted, visible_stream};
use anabranch_model::{ContainerId, Error, EventHeader, Offset, Result, SegmentId, StreamId};
use anabranch_platform::Task;
use anabranch_wire::calls::backup::CopyEvents;
use futures::future::{join_all, try_join_all};
use tokio::sync::Semaphore;

use crate::continuity::Continuity;
use crate::index::Copies;
use crate::progress::Progress;
use crate::target::Target;
use crate::tuning::{CONCURRENT_SEGMENTS, CONCURRENT_STREAMS, OBJECT_BYTES, UPLOAD_MEBIBYTES};

type Key = (ContainerId, StreamId);
pub type AllWanted = BTreeMap<Key, BTreeMap<SegmentId, Wanted>>;

pub struct Copier {
    pub client: Client,
    pub target: Target,
    pub uploader: Uploader,
    pub progress: Progress,
    pub continuity: Continuity,
    folder: String,
    readers: Semaphore,
    uploads: Arc<Semaphore>,
}

/// What is left to copy of a segment.
struct Rest {
    segment: SegmentId,
    from: Offset,
    until: Offset,
    /// As [`Wanted::losses`].
    losses: Vec<Range<Offset>>,
}

impl Rest {
    /// Damage fails a whole read, so none crosses the edge of an accepted loss.
    fn next_read(&self) -> Range<Offset> {
        let edges = self.losses.iter().flat_map(|it| [it.start, it.end]);
        self.from..edges.filter(|it| *it > self.from).fold(self.until, Offset::min)
    }

    fn has_loss_in(&self, range: &Range<Offset>) -> bool {
        self.losses.iter().any(|it| it.start < range.end && range.start < it.end)
    }
}

fn rests(copy: &StreamCopy, wanted: &BTreeMap<SegmentId, Wanted>) -> Vec<Rest> {
    let rest = |(&segment, wanted): (&SegmentId, &Wanted)| {
        let from = copy.copied(segment)?.0.end;
        Some(Rest { segment, from, until: wanted.range.end, losses: wanted.losses.clone() })
    };
    wanted.iter().filter_map(rest).filter(|it| it.from < it.until).collect()
}

fn are_intact(mut events: &[u8]) -> bool {
    while let Ok(header) = EventHeader::verify(events) {
        events = &events[header.event_bytes()..];
    }
    events.is_empty()
}

pub fn missing_bytes(copies: &Copies, wanted: &AllWanted) -> u64 {
    wanted.iter().flat_map(|(key, wanted)| rests(&copies[key], wanted)).map(|it| it.until - it.from).sum()
}

impl Copier {
    pub fn new(
        client: Client,
        target: Target,
        uploader: Uploader,
        folder: String,
        progress: Progress,
    ) -> Arc<Self> {
        let (readers, uploads) =
            (Semaphore::new(CONCURRENT_STREAMS), Semaphore::new(UPLOAD_MEBIBYTES).into());
        Arc::new(Self {
            continuity: Continuity::new(&target.env, &client),
            client,
            target,
            uploader,
            progress,
            folder,
            readers,
            uploads,
        })
    }

    /// Begins no read after `deadline`. `copies` then has only what has been stored.
    ///
    /// The inner error is a failed read. The outer one is a failed write, after which the run must not go on: it would
    /// use the same names for other bytes.
    pub async fn copy(
        self: &Arc<Self>,
        copies: &mut Copies,
        wanted: &AllWanted,
        deadline: Instant,
    ) -> Result<Result<()>> {
        let mut tasks = Vec::new();
        // Hidden streams come first, since nothing can hold them still. Of the rest, the newest are likeliest to be deleted.
        let mut in_turn = Vec::from_iter(wanted);
        in_turn.sort_by_key(|((_, stream), _)| (*stream == visible_stream(*stream), Reverse(*stream)));
        for (&key, wanted) in in_turn {
            let rests = rests(&copies[&key], wanted);
            if !rests.is_empty() {
                let work = self.clone().copy_stream(key, copies[&key].clone(), rests, deadline);
                tasks.push((key, self.target.env.spawn(work)));
            }
        }
        let mut all_read = Ok(());
        for (key, task) in tasks {
            let (copy, read) = task.await?;
            copies.insert(key, copy);
            all_read = all_read.and(read);
        }
        Ok(all_read)
    }

    async fn copy_stream(
        self: Arc<Self>,
        key: Key,
        mut copy: StreamCopy,
        mut rests: Vec<Rest>,
        deadline: Instant,
    ) -> Result<(StreamCopy, Result<()>)> {
        let turn = self.readers.acquire().await.expect("it is never closed");
        let (mut parts, mut uploads, mut all_read) = (Vec::new(), Vec::new(), Ok(()));
        let mut goes_on = self.target.env.now() < deadline;
        while goes_on {
            let reads = rests.iter_mut().take(CONCURRENT_SEGMENTS).map(|rest| self.read(key, &copy, rest));
            for read in join_all(Vec::from_iter(reads)).await {
                all_read = all_read.and(read.map(|part| parts.push(part)));
            }
            rests.retain(|it| it.from < it.until);
            goes_on = all_read.is_ok() && !rests.is_empty() && self.target.env.now() < deadline;
            let bytes: usize = parts.iter().map(|it| it.bytes.len()).sum();
            if bytes >= OBJECT_BYTES || !(goes_on || parts.is_empty()) {
                // A long queue would put off the saving of progress.
                drop(self.target.await_turn(bytes).await?);
                let object =
                    copy.add_object(&self.target.env, key, self.uploader, std::mem::take(&mut parts)).await;
                uploads.push(self.upload(object, bytes).await);
                goes_on &= self.target.env.now() < deadline;
            }
        }
        drop(turn);
        try_join_all(uploads).await?;
        Ok((copy, all_read))
    }

    /// Pages of named writers' numbers hold no event, so no operator accepts their loss. They are passed over if they are
    /// damaged, and the restored cluster refuses a replay of those numbers as this one does.
    async fn read(&self, key: Key, copy: &StreamCopy, rest: &mut Rest) -> Result<Copied> {
        match self.read_next(key, copy, rest).await {
            Err(Error::Damaged(why)) if key.1 != visible_stream(key.1) => {
                tracing::warn!(why, "passing over some of the named writers' old numbers, which are lost");
                rest.losses.push(self.find_damage(key.0, rest).await?);
                self.read_next(key, copy, rest).await
            }
            read => read,
        }
    }

    /// The first damaged stretch of the next read.
    async fn find_damage(&self, container: ContainerId, rest: &Rest) -> Result<Range<Offset>> {
        let (segment, Range { start: Offset(from), end: Offset(until) }) = (rest.segment, rest.next_read());
        let is_damaged = async |start: u64, end: u64| {
            let range = Offset(start)..Offset(end);
            let request =
                |no_relay| CopyEvents { no_relay, container, segment, range: range.clone(), follows: None };
            match self.client.query_owner(container, request).await {
                Err(Error::Damaged(_)) => Ok(true),
                read => read.map(|_| false),
            }
        };
        let (mut start, mut beyond) = (from, until);
        while beyond - start > 1 {
            let middle = start.midpoint(beyond);
            if is_damaged(start, middle).await? { beyond = middle } else { start = middle }
        }
        let (mut last, mut end) = (start, start + 1);
        while end < until && is_damaged(end, end + 1).await? {
            (last, end) = (end, until.min(2 * end - start));
        }
        while end - last > 1 {
            let middle = last.midpoint(end);
            if is_damaged(middle, middle + 1).await? { last = middle } else { end = middle }
        }
        Ok(Offset(start)..Offset(end))
    }

    async fn read_next(
        &self,
        (container, stream): Key,
        copy: &StreamCopy,
        rest: &mut Rest,
    ) -> Result<Copied> {
        let (segment, Range { start: from, end: until }) = (rest.segment, rest.next_read());
        let is_confirmed = self.continuity.is_confirmed(container, segment);
        let follows =
            copy.copied(segment).filter(|(kept, _)| kept.end == from && !is_confirmed).and_then(|it| it.1);
        // The backup may have the only copy of its last bytes.
        let follows =
            follows.filter(|it| !rest.has_loss_in(&(Offset(from.0.saturating_sub(it.bytes.into()))..from)));
        let request = |no_relay| CopyEvents { no_relay, container, segment, range: from..until, follows };
        let (events, bytes) = match self.client.query_owner(container, request).await {
            Err(Error::Damaged(_) | Error::Unreadable(_)) if rest.has_loss_in(&(from..until)) => {
                let for_time =
                    |no_relay| CopyEvents { range: until..until, follows: None, ..request(no_relay) };
                let (events, bytes) = self.client.query_owner(container, for_time).await?;
                tracing::warn!(%segment, %from, %until, "passing over lost events, whose loss an operator has accepted");
                rest.from = until;
                return Ok(Copied { segment, lost_bytes: until - from, events, bytes });
            }
            read => read?,
        };

        // No checksum covers a reply's body. So what its events' own checksums do not vouch for is fetched twice, as are
        // pages of numbers and the markers of lost events.
        if stream != visible_stream(stream) || !are_intact(&bytes) {
            let again = self.client.query_owner(container, request).await?.1;
            if again != bytes {
                return Err(Error::Unavailable(format!(
                    "bytes of segment {segment} were damaged on their way to the backup"
                )));
            }
        }

        let mut stretches = events.stretches.iter();
        let end = stretches.try_fold(from, |end, it| (it.offset == end).then(|| end + u64::from(it.bytes)));
        let end = end.filter(|&end| from < end && end <= until && end - from == bytes.len() as u64);
        rest.from = end
            .ok_or_else(|| Error::Malformed("a host has sent other bytes than a backup asked for".into()))?;
        self.continuity.note_confirmed(container, segment);
        Ok(Copied { segment, lost_bytes: 0, events, bytes })
    }

    /// Waits for room, so a slow target slows only the backup's reads.
    async fn upload(self: &Arc<Self>, object: NewObject, event_bytes: usize) -> Task<Result<()>> {
        let mebibytes = event_bytes.div_ceil(1 << 20).min(UPLOAD_MEBIBYTES) as u32;
        let room = self.uploads.clone().acquire_many_owned(mebibytes).await.expect("it is never closed");
        let (this, name) = (self.clone(), format!("{}{}", self.folder, object.name));
        self.target.env.spawn(async move {
            this.target.put_blocks(&name, &object.blocks, &object.checksums).await?;
            this.progress.advance(event_bytes);
            drop(room);
            Ok(())
        })
    }
}

#[test]
fn a_flipped_bit_anywhere_in_a_reply_is_noticed() {
    let encode = |key| {
        anabranch_model::Event::encode(&mut Default::default(), key, b"paid", anabranch_model::Timestamp(1))
    };
    let reply = [b"a", b"b"].map(|key| encode(key).unwrap().encoded().clone()).concat();
    assert!(are_intact(&reply));
    for bit in 0..reply.len() * 8 {
        let mut damaged = reply.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert!(!are_intact(&damaged), "bit {bit}");
    }
}
