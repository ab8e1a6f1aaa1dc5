//! The whole store, as a host sees it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use anabranch_model::{Address, Checksum, Error, Result};
use anabranch_platform::{Env, Priority};
use anabranch_wire::calls::file_store::{
    BLOCK_BYTES, Delete, Get, GetVolume, List, PIECE_BYTES, Piece, Put, SetConditions, UploadId, Wanted,
    Witness, WrittenInPlace,
};
use anabranch_wire::rpc::{Call, Peer, PeerSettings};
use async_trait::async_trait;
use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use xxhash_rust::xxh3::xxh3_64;

use super::Conditions;
use super::in_place::{InPlaceWriter, Target};
use crate::long_term::unavailable;
use crate::{Listing, LongTerm, Pin, VolumeId};

const RPC_TIMEOUT: Duration = Duration::from_secs(5);

/// Bounds what an instance holds for a host that has stopped reading its replies.
const MAX_READS: usize = 32;

pub struct FileStore {
    instances: Vec<Instance>,
}

/// Two connections, so that nothing else queues behind an object's bytes.
struct Instance {
    puts: Peer,
    others: Peer,
    read_turns: Semaphore,
    in_place: InPlaceWriter,
    /// The only one on which a witness counts.
    volume: Mutex<Option<VolumeId>>,
}

impl FileStore {
    /// Every client must give the same instances, in the same order.
    pub fn new(env: &Env, instances: &[Address]) -> Self {
        assert!(!instances.is_empty(), "a file store has an instance");
        let peer = |address: &Address| {
            let settings = PeerSettings { cluster: None, rpc_timeout: RPC_TIMEOUT };
            Peer::new(&env.shard(Priority::Bulk), address.clone(), settings)
        };
        let instance = |address| Instance {
            puts: peer(address),
            others: peer(address),
            read_turns: Semaphore::new(MAX_READS),
            in_place: InPlaceWriter::new(),
            volume: Mutex::default(),
        };
        Self { instances: instances.iter().map(instance).collect() }
    }

    /// The cap is for the store as a whole: each instance gets an equal share. All are told, even if one fails.
    pub async fn set_conditions(&self, conditions: Conditions) -> Result<()> {
        let share = conditions.write_bytes_per_s.map(|cap| cap.div_ceil(self.instances.len() as u64));
        let set = SetConditions(Conditions { write_bytes_per_s: share, ..conditions });
        join_all(self.instances.iter().map(|instance| instance.ask(&set)))
            .await
            .into_iter()
            .try_for_each(|answer| answer.map(drop))
    }

    async fn upload(
        &self,
        name: &str,
        beside: Option<Witness>,
        parts: Vec<Bytes>,
        checksums: &[Checksum],
    ) -> Result<()> {
        let Instance { puts: peer, in_place, .. } = self.holder(name);
        let known = by_place(&parts, checksums);
        let put = Put { name: name.into(), bytes: parts.iter().map(|part| part.len() as u64).sum(), beside };
        let (mut unsent, mut offset, mut target) = (VecDeque::from(parts), 0, None);
        let mut wishes = peer.subscribe(&put, u32::MAX);
        while let Some((Wanted { upload, bytes, draft }, _)) = wishes.try_next().await? {
            let range = offset..offset + bytes as u64;
            target = target.or(draft.and_then(Target::of));
            while offset < range.end {
                let block_bytes = BLOCK_BYTES.min((range.end - offset) as usize);
                let block = take_front(&mut unsent, block_bytes);
                if let Some(offered) = target.take() {
                    target =
                        in_place.write_block(offered, offset, block.clone()).await.map_err(unavailable)?;
                }
                if target.is_none() {
                    send_pieces(peer, upload, offset..offset + block_bytes as u64, block, &known);
                }
                offset += block_bytes as u64;
            }
            if target.is_some() && !range.is_empty() {
                drop(peer.call_with(&WrittenInPlace { upload, range }, &[]));
            }
        }
        Ok(())
    }

    fn witness(&self, name: &str) -> Witness {
        Witness { name: name.into(), volume: *self.holder(name).volume.lock() }
    }

    fn holder(&self, name: &str) -> &Instance {
        &self.instances[self.place_of(name)]
    }
}

impl Instance {
    /// A connection may be left from before a restart, which shows only when it is used. So a call that loses
    /// its connection is made once more: every one of them can safely be repeated.
    async fn ask<C: Call + Sync>(&self, request: &C) -> Result<(C::Reply, Bytes)> {
        match self.others.call_with(request, &[]).await {
            Err(Error::ConnectionLost { .. }) => self.others.call_with(request, &[]).await,
            answer => answer,
        }
    }

    /// Made once more, as [`Instance::ask`] would be.
    async fn list(&self, list: &List) -> Result<Vec<(String, u64)>> {
        let list = || self.others.subscribe(list, BLOCK_BYTES as u32).map_ok(|(names, _)| names).try_concat();
        match list().await {
            Err(Error::ConnectionLost { .. }) => list().await,
            names => names,
        }
    }

    async fn get_block(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        let _turn = self.read_turns.acquire().await;
        Ok(self.ask(&Get { name: name.into(), range }).await?.1)
    }
}

#[async_trait]
impl LongTerm for FileStore {
    fn name_in_each_place(&self, stem: &str) -> Vec<String> {
        let places = self.instances.len();
        let (mut names, mut number) = (BTreeMap::new(), 0);
        while names.len() < places {
            let name = format!("{stem}-in-{places}-{number}");
            names.entry(self.place_of(&name)).or_insert(name);
            number += 1;
        }
        names.into_values().collect()
    }

    fn place_of(&self, name: &str) -> usize {
        let number = Pin::split_from(name).1.map_or_else(|| xxh3_64(name.as_bytes()), |pin| pin.0.into());
        (number % self.instances.len() as u64) as usize
    }

    async fn local_place(&self, env: &Env, address: &Address) -> Option<u16> {
        if self.instances.len() == 1 {
            return None;
        }
        let own = env.resolve(address).await.ok()?.ip();
        let all = join_all(self.instances.iter().map(|it| env.resolve(it.others.address()))).await;
        let mut local = (0..=u16::MAX).zip(all).filter(|(_, it)| it.as_ref().is_ok_and(|it| it.ip() == own));
        let (place, _) = local.next()?;
        local.next().is_none().then_some(place)
    }

    async fn put(&self, name: &str, parts: Vec<Bytes>) -> Result<()> {
        self.put_with_checksums(name, parts, &[]).await
    }

    async fn put_with_checksums(&self, name: &str, parts: Vec<Bytes>, checksums: &[Checksum]) -> Result<()> {
        self.upload(name, None, parts, checksums).await
    }

    async fn put_beside(
        &self,
        witness: &str,
        name: &str,
        parts: Vec<Bytes>,
        checksums: &[Checksum],
    ) -> Result<()> {
        self.upload(name, Some(self.witness(witness)), parts, checksums).await
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        let (mut blocks, mut start) = (Vec::new(), range.start);
        loop {
            let end = range.end.min(start.saturating_add(BLOCK_BYTES as u64));
            let block = self.holder(name).get_block(name, start..end).await?;
            start += block.len() as u64;
            blocks.push(block);
            if start < end || start >= range.end {
                return Ok(if blocks.len() == 1 { blocks.remove(0) } else { blocks.concat().into() });
            }
        }
    }

    async fn list(&self, prefix: &str) -> Result<Listing> {
        let list = List { prefix: prefix.into(), beside: None };
        let shares = try_join_all(self.instances.iter().map(|instance| instance.list(&list))).await?;
        Ok(shares.into_iter().flatten().collect())
    }

    async fn list_place(&self, place: usize, prefix: &str) -> Result<Listing> {
        let list = List { prefix: prefix.into(), beside: None };
        Ok(Listing::from_iter(self.instances[place].list(&list).await?))
    }

    async fn list_beside(&self, witness: &str, prefix: &str) -> Result<Listing> {
        let list = List { prefix: prefix.into(), beside: Some(self.witness(witness)) };
        Ok(Listing::from_iter(self.holder(witness).list(&list).await?))
    }

    async fn volume_of(&self, name: &str) -> Result<Option<VolumeId>> {
        Ok(Some(self.holder(name).ask(&GetVolume { name: name.into() }).await?.0))
    }

    fn keep_to(&self, place: usize, volume: VolumeId) {
        *self.instances[place].volume.lock() = Some(volume);
    }

    async fn delete(&self, name: &str) -> Result<()> {
        self.holder(name).ask(&Delete { name: name.into() }).await.map(drop)
    }
}

/// The parts' checksums, by offset and length.
type Checksums = BTreeMap<(u64, usize), Checksum>;

fn send_pieces(peer: &Peer, upload: UploadId, range: Range<u64>, block: Vec<Bytes>, known: &Checksums) {
    let mut unsent = VecDeque::from(block);
    for offset in range.clone().step_by(PIECE_BYTES) {
        let piece_bytes = PIECE_BYTES.min((range.end - offset) as usize);
        let body = take_front(&mut unsent, piece_bytes);
        let work_out = || Checksum::of_parts(body.iter().map(|part| &part[..]));
        let checksum = known.get(&(offset, piece_bytes)).copied().unwrap_or_else(work_out);
        drop(peer.call_with(&Piece { upload, offset, checksum }, &body));
    }
}

fn by_place(parts: &[Bytes], checksums: &[Checksum]) -> Checksums {
    let places = parts
        .iter()
        .scan(0, |offset, part| Some((std::mem::replace(offset, *offset + part.len() as u64), part.len())));
    places.zip(checksums.iter().copied()).collect()
}

fn take_front(parts: &mut VecDeque<Bytes>, mut bytes: usize) -> Vec<Bytes> {
    let mut taken = Vec::new();
    while let Some(part) = parts.front_mut().filter(|_| bytes > 0) {
        let front = part.split_to(bytes.min(part.len()));
        bytes -= front.len();
        taken.push(front);
        if part.is_empty() {
            parts.pop_front();
        }
    }
    taken
}
