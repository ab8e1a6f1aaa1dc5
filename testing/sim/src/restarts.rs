//! Judges a node that stops with [`Error::MustRestart`]: the run fails unless the injected faults explain that.
//!
//! The registry must have restarted in the node's life, and fewer than two of the log servers that the node knew can have
//! vouched for it. A *survivor* is a log server that has kept running since the node learnt of it. Survivors can vouch unless
//! they are paused or cut off, and even then the node must wait for them if they are more than a bare majority.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::Error;
use anabranch_registry::records::{LEAST_QUORUM, LogServerRecord};
use anabranch_registry::{Record, Revision};
use anabranch_world::World;
use parking_lot::Mutex;

/// A node waits 5 s for survivors, and its last round of questions may take two more.
const CALM_TO_VOUCH: Duration = Duration::from_secs(7);

/// Clones share what they have seen.
#[derive(Clone)]
pub struct RestartJudge {
    world: World,
    log_servers: usize,
    seen: Arc<Mutex<Seen>>,
}

#[derive(Default)]
struct Seen {
    nodes: BTreeMap<String, Knowledge>,
    log_servers: BTreeMap<String, Registration>,
}

struct Knowledge {
    registry_life: u32,
    /// The node has the log servers' records up to here.
    revision: Option<Revision>,
}

struct Registration {
    life: u32,
    revision: Revision,
}

impl RestartJudge {
    pub fn new(world: &World, log_servers: usize) -> Self {
        Self { world: world.clone(), log_servers, seen: Arc::default() }
    }

    pub fn note_start(&self, node: &str) {
        let knowledge = Knowledge { registry_life: self.life_of("registry"), revision: None };
        self.seen.lock().nodes.insert(node.into(), knowledge);
    }

    pub fn note_watch(&self, node: &str, prefix: &str, since: Revision) {
        if prefix == LogServerRecord::FOLDER {
            self.seen.lock().nodes.get_mut(node).expect("it has started").revision = Some(since);
        }
    }

    pub fn note_write(&self, node: &str, key: &str, revision: Revision) {
        if key.strip_prefix(LogServerRecord::FOLDER) == Some(node) {
            let registration = Registration { life: self.life_of(node), revision };
            self.seen.lock().log_servers.insert(node.into(), registration);
        }
    }

    /// Whether `error` asks for a restart. It panics if no fault explains that.
    pub fn excuses(&self, node: &str, error: &Error) -> bool {
        if !matches!(error, Error::MustRestart(_)) {
            return false;
        }
        let Seen { nodes, log_servers } = &*self.seen.lock();
        let known = &nodes[node];
        assert_ne!(
            known.registry_life,
            self.life_of("registry"),
            "{node} stopped, though the registry did not: {error}"
        );
        let has_survived = |(name, it): &(&String, &Registration)| {
            it.life == self.life_of(name) && Some(it.revision) <= known.revision
        };
        let survivors = log_servers.iter().filter(has_survived).count();
        let may_be_silent = self.world.calm_for() < CALM_TO_VOUCH && survivors <= self.log_servers / 2 + 1;
        assert!(
            survivors < LEAST_QUORUM || may_be_silent,
            "{node} stopped, though {survivors} of its log servers kept running: {error}"
        );
        true
    }

    fn life_of(&self, node: &str) -> u32 {
        self.world.node(node).life()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A host that knows of three log servers stops after these have crashed, and so long after a pause of `log-2`.
    fn is_excused(crashed: &[&str], paused_ago: Duration) -> bool {
        let scenario = async |world: World| {
            let judge = RestartJudge::new(&world, 3);
            judge.note_start("host");
            for name in ["log-0", "log-1", "log-2"] {
                judge.note_write(name, &format!("{}{name}", LogServerRecord::FOLDER), Revision(1));
            }
            judge.note_watch("host", LogServerRecord::FOLDER, Revision(1));
            crashed.iter().for_each(|name| world.node(name).crash());
            world.node("log-2").pause();
            world.node("log-2").resume();
            world.sleep(paused_ago).await;
            judge.excuses("host", &Error::MustRestart(String::new()))
        };
        std::panic::catch_unwind(|| World::run(0, scenario)).unwrap_or(false)
    }

    #[test]
    fn a_restart_is_excused_only_if_the_registry_restarted_and_no_two_log_servers_could_vouch() {
        let (just_now, long_ago) = (Duration::ZERO, CALM_TO_VOUCH);
        assert!(is_excused(&["registry", "log-0", "log-1"], long_ago));
        assert!(is_excused(&["registry", "log-0"], just_now));
        assert!(!is_excused(&["registry", "log-0"], long_ago));
        assert!(!is_excused(&["registry"], just_now));
        assert!(!is_excused(&["log-0", "log-1", "log-2"], just_now));
    }
}
