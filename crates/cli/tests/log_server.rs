//! A log server as a real process, on a real disk.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anabranch_model::{Address, ClusterId, LedgerNumber, LogId, Lsn, OwnerEpoch};
use anabranch_platform::Env;
use anabranch_processes::Process;
use anabranch_registry::Location;
use anabranch_wire::calls::log_server::{
    Append, AwaitScrub, Entry, Fence, GetReplicaStatus, LogStart, MAX_ENTRY_BYTES, Parts, Read, SpaceClass,
    Stored, Tail, WaitId,
};
use anabranch_wire::rpc::{Peer, PeerSettings};
use bytes::Bytes;
use tempfile::TempDir;

const BUDGET_BYTES: usize = 20 << 20;
const LOG: LogId = LogId::Controller;
const OWNER: OwnerEpoch = OwnerEpoch(1);
const LEDGER: LedgerNumber = LedgerNumber(1);

/// A registry, and a folder for its one log server.
struct Cluster {
    _registry: Process,
    address: Address,
    folder: TempDir,
}

impl Cluster {
    async fn start() -> Self {
        let (folder, mut command) = (TempDir::new().unwrap(), Command::new(env!("CARGO_BIN_EXE_anabranch")));
        command.args(["registry", "--data-dir"]).arg(folder.path().join("registry"));
        let mut registry = Process::start_node(command).unwrap();
        let (env, address) = (Env::real(), registry.listening().unwrap());
        Location::Embedded(address.clone())
            .connect(&env)
            .create_cluster(ClusterId(env.secret()), None)
            .await
            .unwrap();
        Self { address, _registry: registry, folder }
    }

    fn data_dir(&self) -> PathBuf {
        self.folder.path().join("journal")
    }

    fn command(&self, name: &str, data_dir: &Path) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_anabranch"));
        command.args(["log-server", "--name", name, "--registry", self.address.as_str()]);
        command.arg(format!("--budget={BUDGET_BYTES}")).arg("--data-dir").arg(data_dir);
        command
    }

    /// Starts the log server, and fences its ledger.
    async fn log_server(&self) -> Server {
        let mut process = Process::start_node(self.command("a", &self.data_dir())).unwrap();
        let settings = PeerSettings { cluster: None, rpc_timeout: Duration::from_secs(120) };
        let peer = Peer::new(&Env::real(), process.listening().unwrap(), settings);
        let tail = peer.call(&Fence { log: LOG, owner: OWNER, ledger: LEDGER }).await.unwrap().unwrap();
        Server { process, peer, tail }
    }

    fn files(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        let paths = fs::read_dir(self.data_dir()).unwrap().map(|entry| entry.unwrap().path());
        paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
    }
}

/// Killed when dropped.
struct Server {
    process: Process,
    peer: Peer,
    tail: Tail,
}

impl Server {
    async fn append(&self, entry: &Entry) -> Stored {
        self.try_append(entry).await.unwrap()
    }

    async fn try_append(&self, entry: &Entry) -> anabranch_model::Result<Stored> {
        let append = Append {
            log: LOG,
            owner: OWNER,
            ledger: LEDGER,
            boot: self.tail.identity.boot,
            first: Lsn(0),
            acknowledged: Lsn(0),
            space_class: SpaceClass::Data,
            entry: entry.info,
        };
        self.peer.call_with(&append, &[entry.head.clone(), entry.body.clone()]).await.map(|it| it.0)
    }

    async fn store(&self, entries: &[Entry]) {
        for entry in entries {
            assert!(matches!(self.append(entry).await, Stored::Durable(_)));
        }
    }

    /// What it holds once it has read its journal back, as an operator's wait has it do.
    async fn scrubbed(&self, wait: u64) -> Vec<Range<Lsn>> {
        while !self.peer.call(&AwaitScrub(WaitId(wait))).await.unwrap() {}
        let status = self.peer.call(&GetReplicaStatus::checked(LOG)).await.unwrap();
        status.held.into_iter().map(|(_, run)| run).collect()
    }

    async fn read_from(&self, first: u64) -> Vec<Entry> {
        let (entries, parts) = (Lsn(first)..Lsn(u64::MAX), Parts::Whole);
        let read = Read { log: LOG, ledger: LEDGER, entries, parts, max_bytes: u32::MAX };
        let (infos, mut body) = self.peer.call_with(&read, &[]).await.unwrap();
        infos.into_iter().map(|info| Entry::split_from(info, parts, &mut body).unwrap()).collect()
    }
}

fn entry(lsn: u64, bytes: usize) -> Entry {
    let head = Bytes::from(format!("<entry {lsn}>"));
    let body = (head.len()..bytes).map(|at| (at as u64 % 251 + lsn) as u8).collect();
    Entry::new(Lsn(lsn), head, body)
}

#[track_caller]
fn assert_fails_saying(mut command: Command, text: &str) {
    let output = command.output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && said.contains(text), "{}: {said}", output.status);
}

#[tokio::test]
async fn entries_of_every_size_survive_a_kill() {
    let cluster = Cluster::start().await;
    let sizes = [0, 100, 4096, MAX_ENTRY_BYTES, 300_000, 1];
    let entries: Vec<_> = (0..).zip(sizes).map(|(lsn, bytes)| entry(lsn, bytes)).collect();
    let first = cluster.log_server().await;
    first.store(&entries).await;
    let before = first.tail.identity;
    drop(first);

    let second = cluster.log_server().await;
    assert_eq!((second.tail.identity.lineage, second.tail.damaged), (before.lineage, false));
    assert_ne!(second.tail.identity.boot, before.boot);
    assert!(second.read_from(0).await == entries);
}

#[tokio::test]
async fn the_folder_stays_within_its_budget_as_files_are_used_again() {
    let cluster = Cluster::start().await;
    let server = cluster.log_server().await;
    let mut next = 0;
    for _ in 0..3 {
        let start = next;
        while let Stored::Durable(_) = server.append(&entry(next, 1 << 20)).await {
            next += 1;
        }
        assert!(next - start >= 13, "only {} entries fitted", next - start);
        assert!(cluster.files().values().map(Vec::len).sum::<usize>() <= BUDGET_BYTES);
        assert_eq!(server.read_from(start).await.len() as u64, next - start);
        let start = LogStart { ledger: LEDGER, lsn: Lsn(next) };
        server.peer.call(&GetReplicaStatus { start, ..GetReplicaStatus::of(LOG) }).await.unwrap();
    }
}

#[tokio::test]
async fn a_flipped_bit_and_a_file_cut_short_are_reported_and_the_rest_is_served() {
    let cluster = Cluster::start().await;
    let entries: Vec<_> = (0..5).map(|lsn| entry(lsn, 10_000)).collect();
    cluster.log_server().await.store(&entries).await;
    let place = |entry: &Entry| {
        let within = |bytes: &[u8]| bytes.windows(entry.head.len()).position(|window| window == entry.head);
        cluster.files().into_iter().find_map(|(path, bytes)| Some((path, within(&bytes)? as u64))).unwrap()
    };
    let ((path, second), (_, last)) = (place(&entries[1]), place(&entries[4]));
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(b"=", second).unwrap();
    file.set_len(last + 5).unwrap();

    let server = cluster.log_server().await;
    assert!(server.tail.damaged);
    assert_eq!(server.tail.held, [Lsn(0)..Lsn(1), Lsn(2)..Lsn(4)]);
    assert!(server.read_from(2).await == entries[2..4]);
}

#[tokio::test]
async fn a_data_folder_in_use_is_refused_and_its_server_is_unharmed() {
    let cluster = Cluster::start().await;
    let server = cluster.log_server().await;
    assert_fails_saying(cluster.command("a", &cluster.data_dir()), "already in use");
    server.store(&[entry(0, 100)]).await;
}

#[tokio::test]
async fn another_clusters_disk_and_another_servers_are_refused_and_left_untouched() {
    let (cluster, other) = (Cluster::start().await, Cluster::start().await);
    cluster.log_server().await.store(&[entry(0, 100)]).await;
    let before = cluster.files();
    assert_fails_saying(other.command("a", &cluster.data_dir()), "the data folder belongs to cluster");
    assert_fails_saying(cluster.command("b", &cluster.data_dir()), "belongs to log server a, not to b");
    assert!(cluster.files() == before);
    assert_eq!(cluster.log_server().await.read_from(0).await, [entry(0, 100)]);
}

/// Left in a unit file, it would let any clone of the machine take the server's name.
#[tokio::test]
async fn a_move_from_the_servers_own_host_is_refused() {
    let cluster = Cluster::start().await;
    let command = |moved_from| {
        let mut command = cluster.command("log-0", &cluster.data_dir());
        command.args(["--advertise=localhost:7402", moved_from]);
        command
    };
    let mut refused = Process::start_node(command("--moved-from=localhost")).unwrap();
    assert!(refused.listening().is_err());
    assert_fails_saying(command("--moved-from=localhost"), "start it without `--moved-from`");
    Process::start_node(command("--moved-from=earlier-host")).unwrap().listening().unwrap();
}

#[tokio::test]
async fn a_server_whose_files_are_taken_from_under_it_claims_no_copy_and_stops() {
    let faults: [fn(&Path) -> std::io::Result<()>; 5] = [
        |folder| fs::remove_dir_all(folder),
        |folder| fs::rename(folder, folder.with_extension("aside")),
        |folder| fs::remove_file(folder.join("journal-00000")),
        |folder| fs::File::create(folder.join("journal-00000")).map(drop),
        |folder| {
            fs::copy(folder.join("manifest-a"), folder.join("copy"))?;
            fs::rename(folder.join("copy"), folder.join("manifest-a"))
        },
    ];
    let census = GetReplicaStatus { checks_files: true, ..GetReplicaStatus::of(LOG) };
    for fault in faults {
        let cluster = Cluster::start().await;
        let mut server = cluster.log_server().await;
        server.store(&[entry(0, 100)]).await;
        assert_eq!(server.peer.call(&census).await.unwrap().held, [(LEDGER, Lsn(0)..Lsn(1))]);
        // The server may add a file to a folder that is being emptied.
        while let Err(error) = fault(&cluster.data_dir()) {
            assert_eq!(error.kind(), std::io::ErrorKind::DirectoryNotEmpty);
        }
        assert!(server.peer.call(&census).await.is_err(), "it still claims its copy");
        assert!(!server.process.wait().unwrap().success());
    }
}

/// Each file keeps its number and its length. The server may write to its journal again before it looks.
#[tokio::test]
async fn a_server_whose_files_get_old_contents_claims_only_what_is_left_and_has_that_after_a_restart() {
    for (restarts_first, writes_again) in [(false, false), (false, true), (true, false), (true, true)] {
        let cluster = Cluster::start().await;
        let mut server = cluster.log_server().await;
        server.store(&[entry(0, 100)]).await;
        let old = cluster.files();
        server.store(&[entry(1, 100)]).await;
        if restarts_first {
            drop(server);
            server = cluster.log_server().await;
        }
        assert_eq!(server.scrubbed(1).await, [Lsn(0)..Lsn(2)]);
        server.process.freeze().unwrap();
        for (path, contents) in old {
            fs::File::options().write(true).open(path).unwrap().write_all_at(&contents, 0).unwrap();
        }
        server.process.resume().unwrap();
        let mut left = vec![Lsn(0)..Lsn(1)];
        if writes_again && matches!(server.append(&entry(2, 100)).await, Stored::Durable(_)) {
            left.push(Lsn(2)..Lsn(3));
        }
        assert_eq!(server.scrubbed(2).await, left);
        drop(server);
        assert_eq!(cluster.log_server().await.tail.held, left);
    }
}

/// Puts zeros over the beginning of the journal, up to the first byte of its first entry.
fn overwrite_the_first_entry(cluster: &Cluster) {
    let head = entry(0, 100).head;
    let within = |bytes: &[u8]| bytes.windows(head.len()).position(|window| window == head);
    let (path, at) =
        cluster.files().into_iter().find_map(|(path, bytes)| Some((path, within(&bytes)?))).unwrap();
    fs::File::options().write(true).open(path).unwrap().write_all_at(&vec![0; at + 1], 0).unwrap();
}

/// A copy begins at the start of a file, so one that is interrupted spares the latest entries.
#[tokio::test]
async fn a_server_whose_journal_gets_old_contents_only_in_part_claims_only_what_is_left() {
    for writes_again in [false, true] {
        let cluster = Cluster::start().await;
        let server = cluster.log_server().await;
        for lsn in 0..4 {
            server.store(&[entry(lsn, 100)]).await;
            assert_eq!(server.scrubbed(lsn).await, [Lsn(0)..Lsn(lsn + 1)]);
        }
        overwrite_the_first_entry(&cluster);
        let is_stored = writes_again && matches!(server.append(&entry(4, 100)).await, Stored::Durable(_));
        assert_eq!(server.scrubbed(4).await, [Lsn(1)..Lsn(4 + u64::from(is_stored))]);
    }
}

#[tokio::test]
async fn an_overwrite_of_an_early_part_during_a_write_of_its_own_is_noticed() {
    let cluster = Cluster::start().await;
    let server = cluster.log_server().await;
    server.store(&[entry(0, 100), entry(1, 100), entry(2, 100)]).await;
    let later = Vec::from_iter((3..40).map(|lsn| entry(lsn, 100)));
    let overwrite = async {
        tokio::task::yield_now().await;
        overwrite_the_first_entry(&cluster);
    };
    futures::join!(futures::future::join_all(later.iter().map(|it| server.append(it))), overwrite);
    assert_eq!(server.scrubbed(1).await.first().map(|run| run.start), Some(Lsn(1)), "it goes unnoticed");
}
