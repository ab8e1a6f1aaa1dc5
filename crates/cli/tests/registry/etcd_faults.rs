//! Clients ride through the loss of any one member of etcd.

use std::time::Duration;

use anabranch_processes::{Etcd, Process};
use anabranch_registry::Location;
use futures::future::join_all;

use crate::registry::deployment::{Deployment, set, settle};
use crate::registry::race::Race;

/// Each picks a member at random, so some are all but sure to pick the victim.
const WATCHERS: usize = 24;

/// Far longer than a probe takes, and far shorter than it takes pings to find a frozen member.
const WATCHES_FOLLOW_WITHIN: Duration = Duration::from_secs(6);

type Act = fn(&mut Process) -> anyhow::Result<()>;

/// Strikes a follower and then the leader, while some clients write and others watch.
async fn ride_through(deployment: &mut Deployment, strike: Act, mend: Act) {
    let (env, writer) = (&deployment.env.clone(), &*deployment.connect());
    let mut race = Race::start(deployment);
    for (role, places_after_leader) in [("a follower", 1), ("the leader", 0)] {
        let since = set(env, writer, "watched", Some("before")).await;
        let watchers = [(); WATCHERS].map(|()| {
            let (watcher_env, watcher) = (env.clone(), deployment.connect());
            env.spawn(async move { settle(&watcher_env, || watcher.watch("watched", since)).await })
        });
        race.advance().await;
        let victim = (deployment.cluster().leader().unwrap() + places_after_leader) % Etcd::MEMBERS;
        strike(deployment.cluster().member(victim)).unwrap();

        let struck = env.now();
        set(env, writer, "watched", Some("after")).await;
        let written = env.now();
        env.timeout(WATCHES_FOLLOW_WITHIN, join_all(watchers)).await.expect("a watch stayed with the victim");
        println!("{role}: written after {:?}, seen by all after {:?}", written - struck, env.now() - struck);

        race.advance().await;
        mend(deployment.cluster().member(victim)).unwrap();
        deployment.cluster().wait_until_healthy().unwrap();
    }
    race.advance().await;
    race.finish_and_check().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writes_and_watches_go_on_when_a_member_is_killed() {
    Deployment::etcd()
        .within_reason(async |etcd| ride_through(etcd, Process::kill, Process::restart).await)
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writes_and_watches_go_on_when_a_member_is_frozen() {
    Deployment::etcd()
        .within_reason(async |etcd| ride_through(etcd, Process::freeze, Process::resume).await)
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_process_uses_the_member_in_its_zone_whenever_that_serves() {
    let test = async |deployment: &mut Deployment| {
        let env = &deployment.env.clone();
        let location: Location = Etcd::location_of(&deployment.cluster().addresses(), 3).parse().unwrap();
        let backends = [(); 8].map(|()| location.backend_from(env, "zone-0".parse().ok().as_ref()));
        deployment.cluster().member(0).kill().unwrap();
        for backend in &backends {
            set(env, &**backend, "key", Some("away")).await;
        }
        let others = backends.each_ref().map(|it| it.begun_incarnations());
        deployment.cluster().member(0).restart().unwrap();
        for (backend, others) in backends.iter().zip(others) {
            let is_home = |it| !others.contains(&it) && backend.begun_incarnations()[0] == it;
            while !backend.serving_incarnation().await.unwrap().is_some_and(is_home) {
                env.sleep(Duration::from_millis(100)).await;
            }
        }
    };
    Deployment::etcd().within_reason(test).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_process_keeps_the_member_in_its_zone_while_that_is_slow_and_leaves_it_if_it_stays_silent() {
    const SLOW_FOR: Duration = Duration::from_millis(400);
    const PATIENCE: Duration = Duration::from_secs(1);
    let test = async |deployment: &mut Deployment| {
        let env = &deployment.env.clone();
        let location: Location = Etcd::location_of(&deployment.cluster().addresses(), 3).parse().unwrap();
        let (backend, home) = loop {
            let home = (deployment.cluster().leader().unwrap() + 1) % Etcd::MEMBERS;
            let backend = location.backend_from(env, format!("zone-{home}").parse().ok().as_ref());
            set(env, &*backend, "key", Some("before")).await;
            while backend.begun_incarnations().len() < Etcd::MEMBERS
                || backend.serving_incarnation().await.unwrap() != Some(backend.begun_incarnations()[home])
            {
                env.sleep(Duration::from_millis(100)).await;
            }
            let (session, began) = (backend.session(), env.now());
            deployment.cluster().member(home).freeze().unwrap();
            tokio::join!(settle(env, || backend.get("key")), async {
                env.sleep(SLOW_FOR).await;
                deployment.cluster().member(home).resume().unwrap();
            });
            // A machine that was too slow for this try shows nothing either way.
            if env.now() < began + PATIENCE {
                assert_eq!(backend.session(), session);
                break (backend, home);
            }
        };
        let session = backend.session();
        deployment.cluster().member(home).freeze().unwrap();
        set(env, &*backend, "key", Some("after")).await;
        assert_ne!(backend.session(), session);
    };
    Deployment::etcd().within_reason(test).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_without_a_quorum_answers_no_reads_and_ends_its_watches() {
    let test = async |deployment: &mut Deployment| {
        let (env, backend) = (&deployment.env.clone(), &*deployment.connect());
        let since = set(env, backend, "key", Some("value")).await;
        let (watched, read) = tokio::join!(biased; backend.watch("key", since), async {
            set(env, backend, "other", Some("gives the watch time to start")).await;
            (0..2).for_each(|index| deployment.cluster().member(index).kill().unwrap());
            backend.get("key").await
        });
        assert!(!watched.unwrap_err().is_refusal());
        assert!(!read.unwrap_err().is_refusal());
    };
    Deployment::etcd().within_reason(test).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clusters_with_different_prefixes_do_not_see_each_other() {
    let deployment = Deployment::etcd();
    let env = &deployment.env;
    let under =
        |prefix| format!("{}/{prefix}", deployment.location).parse::<Location>().unwrap().backend(env);
    set(env, &*under("one"), "key", Some("value")).await;
    for (prefix, keys) in [("one/", 1), ("on", 0), ("one/two", 0), ("", 0)] {
        let backend = under(prefix);
        assert_eq!(settle(env, || backend.list("")).await.entries.len(), keys, "{prefix}");
    }
}
