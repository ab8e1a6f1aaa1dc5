//! One log that passes between owners of two releases, whose records and snapshots differ.

use std::sync::LazyLock;

use anabranch_model::{Build, Level};
use anabranch_platform::Env;
use anabranch_registry::Location;
use anabranch_schema::{Changes, Migration};

use super::*;

const NEXT: Build =
    Build { level: Level(Build::THIS.level.0 + 1), oldest_level: Build::THIS.level, ..Build::THIS };

#[derive(Default, Serialize, Deserialize)]
struct Old {
    names: Vec<String>,
}

#[derive(Serialize, Deserialize)]
enum OldRecord {
    Add(String),
}

impl StateMachine for Old {
    const VERSION: u8 = 1;
    type Record = OldRecord;

    fn apply(&mut self, OldRecord::Add(name): OldRecord, _: BodyPlace) {
        self.names.push(name.trim().into());
    }
}

/// Without `READS_OLD`, it is the release after the next.
#[derive(Default, Serialize, Deserialize)]
struct New<const READS_OLD: bool> {
    is_closed: bool,
    names: Vec<String>,
}

#[derive(Serialize, Deserialize)]
enum NewRecord {
    Close,
    Add(String),
}

static RELEASED: LazyLock<Migration> = LazyLock::new(|| {
    let released = "value Old value OldRecord type Old = struct { names: list(text) } type OldRecord = enum { Add: text }";
    let changes = Changes::since(released).reads::<New<true>>("Old").reads::<NewRecord>("OldRecord");
    changes.added("Old", "is_closed").build_reversible(NEXT.oldest_level)
});

impl<const READS_OLD: bool> StateMachine for New<READS_OLD> {
    const VERSION: u8 = 2;
    type Record = NewRecord;

    fn migration(version: u8) -> Option<&'static Migration> {
        (READS_OLD && version == Old::VERSION).then(|| &*RELEASED)
    }

    fn apply(&mut self, record: NewRecord, _: BodyPlace) {
        match record {
            NewRecord::Close => self.is_closed = true,
            NewRecord::Add(name) => self.names.push(name.trim().into()),
        }
    }
}

/// A process of the next release, which has not heard from the registry what the level is.
fn start_next(world: &World, cluster: &Cluster) -> (Env, LogClient) {
    let (env, address) = (world.node("next").env().as_build(NEXT), world.node("next").address(1));
    let node = Node { name: "next".parse().unwrap(), machine: "next".parse().unwrap(), address, zone: None };
    let settings = LogSettings { entry_bytes: 4 << 10, replay_bytes: 64 << 10, ..LogSettings::default() };
    let registry = Location::Embedded(world.node("registry").address(7400)).connect(&env);
    (env.clone(), LogClient::new(&env, &registry, cluster.id, node, settings))
}

async fn own<M: StateMachine>(client: &LogClient, epoch: u64) -> Replicated<M> {
    Replicated::recover(take_over(client, LogId::Controller, epoch).await, &drop).await.unwrap()
}

async fn settle<M: StateMachine>(world: &World, machine: &mut Replicated<M>) {
    for _ in 0..20 {
        machine.flush();
        machine.compact();
        world.sleep(SECOND / 2).await;
    }
}

#[test]
fn the_old_release_reads_all_that_the_new_one_logs_until_the_upgrade_is_finalised() {
    World::run(0, async |world| {
        world.confine_panics();
        let (cluster, old_client) = start(&world, 3).await;
        let (env, client) = start_next(&world, &cluster);
        let mut new = own::<New<true>>(&client, 1).await;
        for name in [format!("in a snapshot{}", " ".repeat(70 << 10)), "in a record".into()] {
            new.propose(NewRecord::Add(name), SpaceClass::Control);
            settle(&world, &mut new).await;
        }
        assert_eq!(env.metrics().counts()["snapshot_taken"], 1);
        let lsn = new.propose_or_halt(NewRecord::Close, &[], SpaceClass::Control);
        let halted = "`OldRecord::Close` cannot be logged until the upgrade is finalised";
        assert_eq!(new.log().acknowledgement(lsn).await, Err(Stopped::Halted(halted.into())));
        assert_eq!(own::<Old>(&old_client, 2).await.state().names, ["in a snapshot", "in a record"]);

        let mut new = own::<New<true>>(&client, 3).await;
        new.propose(NewRecord::Add("in the open batch".into()), SpaceClass::Control);
        env.level().raise(NEXT.level);
        let lsn = new.propose(NewRecord::Close, SpaceClass::Control);
        new.flush();
        new.log().acknowledgement(lsn).await.unwrap();

        let (env, client) = start_next(&world, &cluster);
        let mut successor = own::<New<true>>(&client, 4).await;
        assert!(env.level().is_at_least(NEXT.level), "its log shows that");
        settle(&world, &mut successor).await;
        let later = own::<New<false>>(&client, 5).await;
        assert_eq!((later.state().is_closed, later.state().names.len()), (true, 3));
    });
}
