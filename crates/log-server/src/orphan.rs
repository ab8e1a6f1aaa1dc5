//! What a server does while its disk belongs to a cluster and its registry holds none.
//!
//! It describes its disk in the registry, and answers the reads of `anabranch rebuild`. It changes nothing on the disk, so
//! the lost registry can still be put back. It goes on to start as usual once there is a cluster, or a rebuild has decided.

use std::convert::Infallible;
use std::future::ready;
use std::io;
use std::sync::Arc;

use anabranch_model::{Address, BootId, ClusterId, Error, Result};
use anabranch_platform::{Disk, Env, Listener, Socket};
use anabranch_registry::first_start::{LogServerAnswer, Waiting};
use anabranch_registry::rebuild::{Generation, Orphan, Roster};
use anabranch_registry::{AccessCopy, Registry};
use anabranch_wire::calls::log_server::{Identity, LogServerCall, MAX_ACCESS_RECORDS_PER_REPLY};
use anabranch_wire::rpc::{Inbound, Server};
use async_trait::async_trait;
use parking_lot::{Mutex, MutexGuard};

use crate::access_file::AccessFile;
use crate::boot::describe;
use crate::budget::Budget;
use crate::folder::{Folder, FoundManifests, disk_failed};
use crate::journal::{Manifest, Position};
use crate::mark::MarkFile;
use crate::reader::Reader;
use crate::recovery::{Recovered, recover};
use crate::roster::RosterFile;
use crate::store::Store;
use crate::tuning::MARK_INTERVAL;
use crate::{Settings, first_start};

/// Returns at once unless the server is an orphan. Otherwise it calls `waiting`, and uses the listener meanwhile.
pub async fn await_registry(
    env: &Env,
    disk: &Arc<dyn Disk>,
    registry: &Registry,
    listener: Box<dyn Listener>,
    settings: &Settings,
    waiting: &(dyn Fn() + Sync),
) -> Result<Box<dyn Listener>> {
    let manifest = FoundManifests::read(&**disk).await?.newest;
    let Some(manifest) = manifest.filter(|it| it.cluster != Manifest::NO_CLUSTER) else {
        return Ok(listener);
    };
    if first_start::find_cluster(registry).await?.is_some() {
        return Ok(listener);
    }
    let (name, cluster) = (&settings.name, manifest.cluster);
    manifest.require_server(name)?;
    registry.put(name, &Waiting::<LogServerAnswer>(None)).await?;
    registry.report_no_cluster(format!(
        "the data folder belongs to cluster {cluster}, but the registry holds no cluster. Check --registry. If the \
         registry has been lost, run `anabranch rebuild`"
    ));
    waiting();
    let listener = SharedListener(listener.address(), Arc::new(listener.into()));
    let mut generation = registry.follow_one::<Generation>(Generation::KEY);
    tokio::select! {
        biased;
        found = registry.answer_roll_calls(name, |_| ready(LogServerAnswer::BelongsTo(cluster))) => found.map(drop)?,
        () = async { while generation.next().await.only().is_none() {} } => {}
        Err(error) = show_disk(env, disk, registry, listener.clone(), settings, manifest) => return Err(error),
    }
    Ok(Box::new(listener))
}

async fn show_disk(
    env: &Env,
    disk: &Arc<dyn Disk>,
    registry: &Registry,
    listener: SharedListener,
    settings: &Settings,
    manifest: Manifest,
) -> Result<Infallible> {
    let (cluster, boots) = (manifest.cluster, manifest.boots.clone());
    let identity = Identity { boot: BootId(env.secret()), lineage: manifest.lineage };
    let folder = Folder::open(disk.clone()).await.map_err(disk_failed)?;
    let Recovered { journal, index, damaged, newly_damaged, .. } =
        recover(env, &folder, manifest, Position(0)).await.map_err(disk_failed)?;
    let (roster, access) = (RosterFile::read(disk).await?.stored, AccessFile::read(disk).await?);
    let orphan = Orphan {
        cluster,
        record: describe(settings, identity, disk.identity().await.map_err(disk_failed)?),
        boots,
        position: journal.durable().0,
        confirmed: MarkFile::read(&**disk).await,
        is_damaged: newly_damaged,
        access_age: access.as_ref().map(|it| it.age),
    };
    let store = Mutex::new(Store::new(journal, index, Budget::new(0), identity, damaged));
    let shown = Arc::new(ShownDisk { env: env.clone(), folder, store, access });
    tokio::select! {
        biased;
        failed = keep_described(env, registry, &orphan, roster.unwrap_or_default()) => failed,
        never = shown.server(cluster, identity.boot).run(Box::new(listener)) => Ok(never),
    }
}

/// The registry may be emptied again, as after a rebuild that was given up.
async fn keep_described(
    env: &Env,
    registry: &Registry,
    orphan: &Orphan,
    roster: Roster,
) -> Result<Infallible> {
    let name = &orphan.record.name;
    let mut described = registry.follow_one::<Orphan>(name);
    loop {
        if described.next().await.only().is_none_or(|it| it.value != *orphan) {
            registry.put(name, &roster).await?;
            registry.put(name, orphan).await?;
            // Another process may have the same name.
            env.sleep(MARK_INTERVAL).await;
        }
    }
}

struct ShownDisk {
    env: Env,
    folder: Folder,
    store: Mutex<Store>,
    access: Option<AccessCopy>,
}

impl ShownDisk {
    fn server(self: Arc<Self>, cluster: ClusterId, boot: BootId) -> Server {
        Server::new(&self.env, Some(cluster)).with_boot(boot).serve(move |call| self.clone().handle(call))
    }

    fn handle(self: Arc<Self>, call: LogServerCall) {
        match call {
            LogServerCall::ListLedgers(call) => call.responder.reply(&self.store.lock().index.list_ledgers()),
            LogServerCall::Read(Inbound { request, responder, .. }) => {
                let env = self.env.clone();
                let answer = async move {
                    let store = || MutexGuard::map(self.store.lock(), |it| it);
                    let (infos, body) =
                        Reader { env: &self.env, folder: &self.folder, store: &store }.read(&request).await;
                    responder.reply_with(&infos, &body);
                };
                env.spawn(answer).detach();
            }
            LogServerCall::ListAccessRecords(Inbound { request, responder, .. }) => {
                let records = self.access.as_ref().and_then(|it| it.records.as_ref());
                responder.reply(&records.map(|all| {
                    let later = all.iter().skip(request.skipped as usize).take(MAX_ACCESS_RECORDS_PER_REPLY);
                    later.map(|(key, value)| (key.clone(), value.clone())).collect()
                }));
            }
            other => other.fail(&Error::Unavailable("the log server's registry holds no cluster".into())),
        }
    }
}

/// Lets the server have its listener back.
#[derive(Clone)]
struct SharedListener(Address, Arc<tokio::sync::Mutex<Box<dyn Listener>>>);

#[async_trait]
impl Listener for SharedListener {
    fn address(&self) -> Address {
        self.0.clone()
    }

    async fn accept(&mut self) -> io::Result<Socket> {
        self.1.lock().await.accept().await
    }
}
