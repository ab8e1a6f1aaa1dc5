//! One instance. However many objects are put, and however large, it holds a few blocks of them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{Checksum, Error, Result};
use anabranch_platform::{Env, Listener};
use anabranch_wire::calls::file_store::{
    BLOCK_BYTES, Delete, FileStoreCall, Get, GetVolume, List, PIECE_BYTES, Piece, Put, UploadId, VolumeId,
    Wanted, WrittenInPlace,
};
use anabranch_wire::rpc::{Inbound, Responder, Server};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};

use super::gate::Gate;
use super::{Conditions, Draft, ObjectBackend};
use crate::long_term::{check_name, missing};

const MAX_UPLOADS: usize = 32;
const MAX_READS: usize = 32;
const NAMES_PER_REPLY: usize = 4096;
const MAX_IN_PLACE_BYTES: u64 = 4 * BLOCK_BYTES as u64;

/// A frozen host must not keep its turn from the others for ever.
const BLOCK_WITHIN: Duration = Duration::from_secs(30);

#[anabranch_platform::boxed]
pub async fn serve(
    env: &Env,
    backend: impl ObjectBackend,
    conditions: Conditions,
    listener: Box<dyn Listener>,
) -> Infallible {
    let instance = Arc::new(Instance {
        env: env.clone(),
        backend,
        gate: Gate::new(env, conditions),
        uploads: Mutex::default(),
        upload_turns: Semaphore::new(MAX_UPLOADS),
        read_turns: Semaphore::new(MAX_READS),
    });
    let count_request = env.metrics().report_requests();
    let handle = move |call| {
        if !matches!(
            call,
            FileStoreCall::Piece(_) | FileStoreCall::WrittenInPlace(_) | FileStoreCall::SetConditions(_)
        ) {
            count_request();
        }
        instance.clone().handle(call)
    };
    Server::new(env, None).serve(handle).run(listener).await
}

struct Instance<S> {
    env: Env,
    backend: S,
    gate: Gate,
    uploads: Mutex<BTreeMap<UploadId, mpsc::Sender<Delivery>>>,
    upload_turns: Semaphore,
    read_turns: Semaphore,
}

enum Delivery {
    Piece(Inbound<Piece>),
    InPlace(Inbound<WrittenInPlace>),
}

struct Upload<'a> {
    id: UploadId,
    is_in_place: bool,
    pieces: mpsc::Receiver<Delivery>,
    caller: &'a Responder<Put>,
}

impl<S: ObjectBackend> Instance<S> {
    fn handle(self: Arc<Self>, call: FileStoreCall) {
        let env = self.env.clone();
        let task = match call {
            FileStoreCall::SetConditions(call) => {
                self.gate.set(call.request.0);
                return call.responder.reply(&());
            }
            FileStoreCall::Piece(call) => return self.deliver(call.request.upload, Delivery::Piece(call)),
            FileStoreCall::WrittenInPlace(call) => {
                return self.deliver(call.request.upload, Delivery::InPlace(call));
            }
            FileStoreCall::Put(Inbound { request, responder, .. }) => env.spawn(async move {
                match self.put(&request, &responder).await {
                    Ok(()) => responder.end(),
                    Err(error) => responder.fail(&error),
                }
            }),
            FileStoreCall::Get(Inbound { request, responder, .. }) => env.spawn(async move {
                match self.get(request).await {
                    Ok(bytes) => responder.reply_with(&(), &[bytes]),
                    Err(error) => responder.fail(&error),
                }
            }),
            FileStoreCall::List(Inbound { request, responder, .. }) => env.spawn(async move {
                match self.list(request, &responder).await {
                    Ok(()) => responder.end(),
                    Err(error) => responder.fail(&error),
                }
            }),
            FileStoreCall::GetVolume(Inbound { request, responder, .. }) => {
                env.spawn(async move { responder.finish(self.volume_of(request).await) })
            }
            FileStoreCall::Delete(Inbound { request, responder, .. }) => {
                env.spawn(async move { responder.finish(self.delete(request).await) })
            }
        };
        task.detach();
    }

    /// What was not asked for is dropped.
    fn deliver(&self, upload: UploadId, delivery: Delivery) {
        if let Some(upload) = self.uploads.lock().get(&upload) {
            upload.try_send(delivery).ok();
        }
    }

    async fn put(&self, put: &Put, caller: &Responder<Put>) -> Result<()> {
        check_name(&put.name)?;
        let (id, (sender, pieces)) = (UploadId(self.env.random()), mpsc::channel(BLOCK_BYTES / PIECE_BYTES));
        self.uploads.lock().insert(id, sender);
        let draft = tokio::select! {
            biased;
            draft = self.receive(put, Upload { id, is_in_place: false, pieces, caller }) => draft,
            () = caller.left() => Err(Error::Unavailable("the put was given up".into())),
        };
        self.uploads.lock().remove(&id);
        let draft = draft?;
        self.gate.pass().await?;
        draft.publish().await.map_err(|error| Error::Interrupted(disk_failure(&error)))
    }

    async fn receive(&self, put: &Put, mut upload: Upload<'_>) -> Result<S::Draft> {
        let _turn = self.upload_turns.acquire().await;
        let witness = put.beside.as_ref().map(|it| it.name.as_str());
        witness.map_or(Ok(()), check_name)?;
        let draft = self
            .backend
            .begin_beside(&put.name, put.bytes, put.beside.as_ref())
            .await
            .map_err(unavailable)?;
        let mut draft = draft.ok_or_else(|| missing(witness.unwrap_or_default()))?;
        let mut start = 0;
        loop {
            // What is written in place takes no memory here, so only a cap needs it divided.
            let is_divided = !upload.is_in_place || self.gate.is_capped();
            let bytes =
                (put.bytes - start).min(if is_divided { BLOCK_BYTES as u64 } else { MAX_IN_PLACE_BYTES });
            self.gate.spend(bytes as usize).await?;
            let pulled = self.env.timeout(BLOCK_WITHIN, upload.pull(start..start + bytes, &mut draft)).await;
            pulled.ok_or_else(|| Error::Unavailable(format!("{} stopped arriving", put.name)))??;
            draft.end_block().await.map_err(unavailable)?;
            start += bytes;
            if start == put.bytes {
                return Ok(draft);
            }
        }
    }

    async fn get(&self, Get { name, range }: Get) -> Result<Bytes> {
        check_name(&name)?;
        Error::require_size("a read", range.end.saturating_sub(range.start) as usize, BLOCK_BYTES)?;
        self.gate.pass().await?;
        let _turn = self.read_turns.acquire().await;
        self.backend.read(&name, range).await.map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => missing(&name),
            _ => unavailable(error),
        })
    }

    async fn list(&self, List { prefix, beside }: List, caller: &Responder<List>) -> Result<()> {
        let witness = beside.as_ref().map(|it| it.name.as_str());
        witness.map_or(Ok(()), check_name)?;
        self.gate.pass().await?;
        let objects = {
            let _turn = self.read_turns.acquire().await;
            let listing = self.backend.list(&prefix, beside.as_ref()).await.map_err(unavailable)?;
            Vec::from_iter(listing.ok_or_else(|| missing(witness.unwrap_or_default()))?)
        };
        for objects in objects.chunks(NAMES_PER_REPLY) {
            if !caller.ready().await {
                return Err(Error::Unavailable("the listing was given up".into()));
            }
            caller.push(&objects.to_vec(), &[])?;
        }
        Ok(())
    }

    async fn volume_of(&self, GetVolume { name }: GetVolume) -> Result<VolumeId> {
        check_name(&name)?;
        self.gate.pass().await?;
        let _turn = self.read_turns.acquire().await;
        self.backend.volume_of(&name).await.map_err(unavailable)?.ok_or_else(|| missing(&name))
    }

    async fn delete(&self, Delete { name }: Delete) -> Result<()> {
        check_name(&name)?;
        self.gate.pass().await?;
        match self.backend.remove(&name).await {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                Err(Error::Interrupted(disk_failure(&error)))
            }
            _ => Ok(()),
        }
    }
}

impl Upload<'_> {
    async fn pull(&mut self, mut range: Range<u64>, draft: &mut impl Draft) -> Result<()> {
        let (bytes, shared) = ((range.end - range.start) as usize, draft.shared());
        let is_shared = shared.is_some();
        self.caller
            .push(&Wanted { upload: self.id, bytes, draft: shared.filter(|_| range.start == 0) }, &[])?;
        let damaged = || Error::Unavailable("an object was damaged on its way to the file store".into());
        // Answered together, so that the block costs one system call.
        let mut unanswered = Vec::new();
        while !range.is_empty() {
            let Inbound { request, body, responder } =
                match self.pieces.recv().await.expect("the upload is listed") {
                    Delivery::Piece(piece) if !self.is_in_place => piece,
                    Delivery::InPlace(call)
                        if is_shared
                            && call.request.range == range
                            && (self.is_in_place || range.start == 0) =>
                    {
                        self.is_in_place = true;
                        draft.note_written_in_place(bytes as u64);
                        call.responder.reply(&());
                        return Ok(());
                    }
                    Delivery::Piece(_) | Delivery::InPlace(_) => return Err(damaged()),
                };
            let expected =
                (range.start, (range.end - range.start).min(PIECE_BYTES as u64), Checksum::of(&body));
            if (request.offset, body.len() as u64, request.checksum) != expected {
                return Err(damaged());
            }
            draft.push(&body);
            range.start += body.len() as u64;
            unanswered.push(responder);
        }
        unanswered.into_iter().for_each(|responder| responder.reply(&()));
        Ok(())
    }
}

fn disk_failure(error: &io::Error) -> String {
    tracing::warn!(%error, "the disk failed");
    format!("the file store's disk failed ({error})")
}

fn unavailable(error: io::Error) -> Error {
    Error::Unavailable(disk_failure(&error))
}
