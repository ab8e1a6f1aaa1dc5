//! Every call of the servers behind the hosts. Afterwards each must still do its job.

use anabranch_ledger::SpaceClass;
use anabranch_model::{BootId, Checksum, ContainerId, LedgerNumber, LogId, Lsn, OwnerEpoch};
use anabranch_storage::LongTerm;
use anabranch_storage::file_store::{self, FileStore, MemoryBackend};
use anabranch_wire::calls::log_server;
use anabranch_wire::calls::{file_store as files, registry};
use anabranch_world::World;
use bytes::Bytes;

use crate::caller::Caller;
use crate::rig::{restart, small_cluster, take_over};
use crate::{Dice, PORT, SECOND};

pub fn log_server_calls(dice: Dice) {
    World::run(0, async |world| {
        let cluster = small_cluster(&world).await;
        take_over(&cluster, 1).await;
        let mut caller = Caller::new(&world, cluster.log_servers[0].node.name(), dice);
        let mut boot = BootId(0);
        while caller.dice.has_more() {
            if caller.dice.one_in(32) {
                restart(cluster.log_servers[..1].iter());
                world.sleep(SECOND).await;
            }
            boot = call_log_server(&mut caller, boot).await.unwrap_or(boot);
        }
        caller.peer.call(&log_server::LimitWrites { bytes_per_second: None }).await.ok();
        caller.require_answers().await;
        restart(cluster.log_servers.iter());
        let log = take_over(&cluster, 2).await;
        cluster.log_servers[1].crash();
        let lsn = log.append(Bytes::new(), Bytes::new(), SpaceClass::Data);
        log.acknowledgement(lsn).await.expect("there is no rival");
    });
}

async fn call_log_server(caller: &mut Caller<'_>, boot: BootId) -> Option<BootId> {
    use log_server::*;
    let dice = &mut caller.dice;
    let (log, owner) = (LogId::Container(ContainerId(dice.pick(&[0, 1, 2]))), OwnerEpoch(1));
    let (ledger, space_class) = (LedgerNumber(dice.pick(&[1, 2])), SpaceClass::Data);
    let lsn = Lsn(dice.pick(&[0, 1, 2, 3, u64::MAX - 2, u64::MAX - 1]));
    let (head, body) = (vec![1; dice.pick(&[0, 10])], vec![2; dice.pick(&[0, 100, 9000])]);
    let (bytes, entry) = ([&head[..], &body].concat(), Entry::new(lsn, head.into(), body.into()).info);
    let acknowledged = lsn;
    match dice.below(12) {
        0..3 => {
            let append = Append { log, owner, ledger, boot, first: lsn, acknowledged, space_class, entry };
            caller.call_with(append, bytes.into()).await;
        }
        3..5 => {
            let entries = vec![entry, EntryInfo { lsn: lsn + dice.pick(&[0, 1]), ..entry }];
            let write_back = WriteBack { log, owner, ledger, boot, acknowledged, space_class, entries };
            caller.call_with(write_back, bytes.repeat(2).into()).await;
        }
        5..8 => {
            let (entries, parts) = (lsn..Lsn(u64::MAX), Parts::Whole);
            caller.call(Read { log, ledger, entries, parts, max_bytes: 10_000 }).await;
        }
        8 => drop(
            caller
                .call(GetReplicaStatus {
                    start: LogStart { ledger, lsn: Lsn(1) },
                    ..GetReplicaStatus::of(log)
                })
                .await,
        ),
        9 if dice.one_in(4) => caller.call(LimitWrites { bytes_per_second: Some(1 << 20) }).await?,
        _ => return Some(caller.call(Fence { log, owner, ledger }).await?.ok()?.identity.boot),
    }
    None
}

pub fn registry_calls(dice: Dice) {
    use registry::*;
    World::run(0, async |world| {
        let cluster = small_cluster(&world).await;
        let (mut caller, mut revision) = (Caller::new(&world, "registry", dice), Revision(0));
        while caller.dice.has_more() {
            let key = caller.dice.pick(&["a/b", "a/", "", "é", "\u{10ffff}", &"k".repeat(5000)]).to_owned();
            let value = caller.dice.pick(&[Some(3), Some(0), None]).map(|bytes| vec![1; bytes].into());
            let expected = caller.dice.pick(&[None, Some(revision)]);
            match caller.dice.below(5) {
                0 => drop(caller.call(Get { key }).await),
                1 => revision = caller.call(List { prefix: key }).await.map_or(revision, |it| it.revision),
                2 => drop(caller.subscribe(Watch { prefix: key, since: revision }).await),
                _ => drop(caller.call(CompareAndSet { key, expected, value }).await),
            }
        }
        caller.require_answers().await;
        restart(cluster.processes().iter());
        take_over(&cluster, 1).await;
    });
}

pub fn file_store_calls(dice: Dice) {
    use files::*;
    World::run(0, async |world| {
        world.set_time_limit(600 * SECOND);
        let address = world.node("files").address(PORT);
        let (store, env) =
            (FileStore::new(&world.env(), std::slice::from_ref(&address)), world.node("files").env());
        let listener = env.listen(&address).await.expect("the port is free");
        world.node("files").start(|env| async move {
            match file_store::serve(&env, MemoryBackend::default(), Default::default(), listener).await {}
        });
        let (mut caller, mut upload) = (Caller::new(&world, "files", dice), UploadId(0));
        let bytes = Bytes::from_static(&[7; 100]);
        while caller.dice.has_more() {
            let name = caller.dice.pick(&["a/b", "a/b", "a", "", "../a", "a//", "é"]).to_owned();
            match caller.dice.below(10) {
                0..3 => {
                    upload = caller
                        .subscribe(Put { name, bytes: 100, beside: None })
                        .await
                        .map_or(upload, |it| it.upload)
                }
                3..6 => {
                    let piece = Piece { upload, offset: 0, checksum: Checksum::of(&bytes) };
                    caller.call_with(piece, bytes.clone()).await;
                }
                6 => drop(caller.subscribe(Get { name, range: 10..50 }).await),
                7 => drop(caller.subscribe(List { prefix: name, beside: None }).await),
                8 => drop(caller.subscribe(Delete { name }).await),
                _ => {
                    let conditions = Conditions { write_bytes_per_s: Some(1 << 20), ..Default::default() };
                    caller.call(SetConditions(conditions)).await;
                }
            }
        }
        caller.require_answers().await;
        store.set_conditions(Conditions::default()).await.expect("the store is up");
        store.put("afterwards", vec![bytes.clone()]).await.expect("the store is up");
        assert_eq!(store.get("afterwards", 0..100).await, Ok(bytes));
    });
}
