//! Takes the beacons that hosts send to the leader, and the leader to its standbys. See [`anabranch_wire::pressure`].
//!
//! They come to the controller's own port, where no client's datagram can crowd them out.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use anabranch_model::{Address, BootId};
use anabranch_platform::{DatagramRole, Env};
use anabranch_wire::pressure::{Beacon, BeaconKey, MAX_BEACON_BYTES};
use futures::StreamExt;

use crate::policy::Pressures;
use crate::tuning::BEACONS_PER_TURN;

#[derive(Clone)]
pub struct BeaconInbox {
    /// What this controller has a leader seal its beacons with.
    pub key_for_leaders: BeaconKey,
    shared: Arc<Mutex<Shared>>,
}

#[derive(Default)]
struct Shared {
    key_for_hosts: Option<BeaconKey>,
    last_numbers: BTreeMap<BootId, u64>,
    pressures: Pressures,
}

impl BeaconInbox {
    pub fn new(env: &Env) -> Self {
        Self { key_for_leaders: BeaconKey::draw(env), shared: Arc::default() }
    }

    pub fn set_key_for_hosts(&self, key: Option<BeaconKey>) {
        self.lock().key_for_hosts = key;
    }

    pub fn with_pressures<T>(&self, work: impl FnOnce(&mut Pressures) -> T) -> T {
        work(&mut self.lock().pressures)
    }

    /// Ends only if the port cannot be had. Hosts' pressure is then known from their reports alone.
    pub async fn receive(self, env: Env, address: Address) {
        let opened = env.open_datagram_socket(DatagramRole::Serving(&address));
        let (mut arrivals, socket) = match opened.and_then(|socket| Ok((socket.arrivals()?, socket))) {
            Ok(opened) => opened,
            Err(error) => return tracing::warn!(%address, %error, "cannot take datagrams"),
        };
        let mut room = [0; MAX_BEACON_BYTES];
        for taken in (0..BEACONS_PER_TURN).cycle() {
            match socket.take(&mut room) {
                Some((bytes, _)) => self.take(&env, &room[..bytes]),
                None => _ = arrivals.next().await,
            }
            if taken == 0 {
                tokio::task::yield_now().await;
            }
        }
    }

    fn take(&self, env: &Env, datagram: &[u8]) {
        let Shared { key_for_hosts, last_numbers, pressures } = &mut *self.lock();
        let beacon = key_for_hosts.iter().chain([&self.key_for_leaders]).find_map(|key| key.open(datagram));
        if let Some(Beacon { sender, boot, number, pressure }) = beacon
            && last_numbers.get(&boot) < Some(&number)
        {
            last_numbers.insert(boot, number);
            pressures.record(sender, pressure, env.now());
        }
    }

    fn lock(&self) -> MutexGuard<'_, Shared> {
        self.shared.lock().expect("a panic stops the process")
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use anabranch_wire::calls::health::{Component, Pressure};
    use anabranch_world::World;

    use super::*;

    #[test]
    fn neither_a_forged_beacon_nor_a_repeated_one_keeps_a_dead_node_alive() {
        World::run(0, async |world| {
            let (env, sender) = (world.env(), Component::Controller(world.node("leader").address(1)));
            let (inbox, second) = (BeaconInbox::new(&env), Duration::from_secs(1));
            let pressure = Some(Pressure { delay: second, is_overloaded: true });
            let is_believed = |key: BeaconKey, number| {
                inbox.take(
                    &env,
                    &key.seal(&Beacon { sender: sender.clone(), boot: BootId(1), number, pressure }),
                );
                inbox.with_pressures(|it| it.of(&sender, env.now())).is_some()
            };
            assert!(is_believed(inbox.key_for_leaders, 7));
            env.sleep(3 * second).await;
            assert!(!is_believed(inbox.key_for_leaders, 7) && !is_believed(BeaconKey::draw(&env), 8));
            assert!(is_believed(inbox.key_for_leaders, 8));
        });
    }
}
