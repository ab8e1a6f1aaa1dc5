//! A registry or a cluster that is not the one that it seems to be.

use anabranch_processes::wait_for;
use anyhow::Result;

use super::rig::Rig;
use crate::cluster::{Copied, Cover, End, Role, copy};
use crate::event::Topic;
use crate::schedule::Harm;

/// The registry goes back some seconds under running nodes, of which some log servers are idle. Then the operator
/// stops everything and puts the newest registry back, as the runbook says.
pub fn stale_registry(rig: &mut Rig) -> Result<()> {
    let members = rig.all(&[Role::Etcd]);
    let cluster = &*rig.storm.cluster;
    let folders: Vec<_> =
        members.iter().map(|&it| (cluster.data(it), cluster.aside(&it.to_string()))).collect();
    rig.freeze(&members)?;
    folders.iter().try_for_each(|(data, old)| copy(data, old))?;
    rig.start(&members)?;
    rig.pass_ms(5000)?;
    rig.kill(&members)?;
    rig.note("a stale registry");
    let covers = folders.iter().map(|(data, old)| Cover::new(data, old)).collect::<Result<Vec<_>>>()?;
    rig.allow_to_stop(&rig.all(&[Role::LogServer, Role::Controller, Role::Host]));
    rig.start(&members)?;
    rig.pass_ms(15_000)?;
    rig.kill(&rig.everything())?;
    drop(covers);
    rig.start(&rig.everything())?;
    rig.recover()
}

/// The host's address passes for a while to another cluster's host. With security, that has the same certificates.
pub fn stranger(rig: &mut Rig) -> Result<()> {
    let owners = rig.owners();
    rig.kill(&owners)?;
    rig.note("a stranger at the host's address");
    let stranger = rig.storm.cluster.start_stranger(rig.all(&[Role::Host])[0], Topic::ALL.len())?;
    // Being turned away by a stranger is no harm, so long as nothing is said to be saved, or is given to a reader.
    rig.storm.load.excuse_refused_reads(true);
    rig.pass_ms(10_000)?;
    drop(stranger);
    rig.start(&owners)?;
    rig.pass_ms(2000)?;
    rig.storm.load.excuse_refused_reads(false);
    rig.recover()
}

/// A backup of the stopped cluster is restored beside it, with a copy of the storage, and a stream is deleted there.
pub fn restored_copy(rig: &mut Rig) -> Result<()> {
    // The original's hosts would pass over the copy's orders if they had had others since the backup.
    rig.pass_ms(3000)?;
    let to = rig.all(&[Role::Host]).into_iter().map(End::Node).collect();
    rig.inflict(&Harm::Cut { from: vec![End::Clients], to, both_ways: true })?;
    rig.pass_ms(25_000)?;
    let (leader, mut others) = (rig.leader()?, rig.everything());
    rig.kill(&others)?;
    let backup = rig.storm.cluster.back_up()?;
    // The copy would stand by for a leader that is still where the backup says.
    others.retain(|&node| node != leader);
    rig.start(&others)?;
    rig.leader()?;
    rig.pass_ms(3000)?;
    rig.note("a restored copy");
    let copy = rig.storm.cluster.start_copy(backup, Copied::Everything)?;
    rig.pass_ms(12_000)?;
    let words = format!("stream delete {} --force", rig.storm.load.name_of(Topic::Transfers));
    let deleted = rig.storm.cluster.tell_guest(&copy, &words)?;
    rig.note(&format!("the copy was told to delete a stream, and said that it had: {deleted}"));
    rig.pass_ms(3000)?;
    drop(copy);
    rig.mend()?;
    rig.start(&[leader])?;
    rig.recover()
}

/// Snapshots of the running cluster are started beside it, while it is idle and has no controller. The copy's log servers stay
/// off, so the copy turns to the original's. A stream is deleted there.
pub fn running_copy(rig: &mut Rig) -> Result<()> {
    let (everything, controllers) = (rig.everything(), rig.all(&[Role::Controller]));
    // While the original works, its log servers soon show the copy's registry to be stale.
    let to = rig.all(&[Role::Host]).into_iter().map(End::Node).collect();
    rig.inflict(&Harm::Cut { from: vec![End::Clients], to, both_ways: true })?;
    rig.pass_ms(25_000)?;
    // The copy would stand by for a leader that is still where the snapshots say.
    rig.kill(&controllers)?;
    rig.pass_ms(5000)?;
    let mut others = everything;
    others.retain(|node| !controllers.contains(node));
    rig.freeze(&others)?;
    let backup = rig.storm.cluster.back_up()?;
    rig.start(&others)?;
    rig.note("a copy of the running cluster");
    let copy = rig.storm.cluster.start_copy(backup, Copied::AllButLogServers)?;
    rig.pass_ms(12_000)?;
    let words = format!("stream delete {} --force", rig.storm.load.name_of(Topic::Transfers));
    let deleted = rig.storm.cluster.tell_guest(&copy, &words)?;
    rig.note(&format!("the copy was told to delete a stream, and said that it had: {deleted}"));
    rig.pass_ms(3000)?;
    drop(copy);
    rig.mend()?;
    rig.start(&controllers)?;
    rig.recover()
}

/// Another cluster has the same storage. It makes streams with the same ids, writes to them, and deletes them.
pub fn shared_storage(rig: &mut Rig) -> Result<()> {
    rig.pass_ms(5000)?;
    rig.note("a neighbour on the same storage");
    let neighbour = rig.storm.cluster.start_neighbour()?;
    for verb in ["stream create", "write", "stream delete"] {
        for stream in 0..Topic::ALL.len() {
            let words = format!("{verb} unrelated-{stream}");
            wait_for(&words, || Ok(rig.storm.cluster.tell_guest(&neighbour, &words)?.then_some(())))?;
        }
        rig.pass_ms(8000)?;
    }
    rig.recover()
}
