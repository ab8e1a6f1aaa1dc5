//! A container passes from host to host, and its writers notice nothing but a delay.

use std::time::Duration;

use anabranch_client::{Client, Settings, StreamSettings};
use anabranch_drills::{Load, Shape, Site};
use anabranch_processes::{Node, Plan, Role};
use anyhow::{Result, ensure};
use futures::FutureExt;

use crate::BINARY;

/// Half of the writers have no end of patience, so the old owner wakes to their appends and to more after them.
#[test]
fn fifty_thousand_writers_lose_and_repeat_nothing_when_their_host_freezes_for_20_s() -> Result<()> {
    const PAUSE: Duration = Duration::from_secs(20);
    const HALF: Shape =
        Shape { writers: 25_000, payload_bytes: 100, events_per_s: Some(10_000), events: u64::MAX };
    let mut site =
        Site::start(BINARY, |plan| Plan { etcd: true, ..plan }.flag(Role::Host, "--tier-after=1s"))?;
    let settings =
        Settings { patience: Duration::from_secs(3600), call_deadline: None, ..Settings::default() };
    let patient = site.run(Client::connect_with(&site.env, &site.cluster.addresses(Role::Host), settings))?;
    site.create_stream("patient", StreamSettings::default())?;
    let patient = Load::start(&site, &site.run(patient.stream("patient"))?, HALF);
    let hasty = Load::start(&site, &site.create_stream("hasty", StreamSettings::default())?, HALF);
    [&patient, &hasty].iter().try_for_each(|load| load.reach(HALF.writers))?;

    site.host(0).freeze()?;
    let pause = site.env.sleep(PAUSE);
    site.wait_until_replaced(0)?;
    // The old owner has never heard of this stream, so its objects would look like garbage.
    let unheard_of = site.create_stream("new", StreamSettings::default())?;
    let unheard_of = Load::start(&site, &unheard_of, Shape { writers: 100, events_per_s: Some(500), ..HALF });
    hasty.advance(2 * HALF.writers)?;
    site.run(pause.map(anyhow::Ok))?;
    site.host(0).resume()?;

    site.wait_until_even()?;
    [&patient, &hasty].iter().try_for_each(|load| load.advance(HALF.writers))?;
    let written = [patient.stop(&site)?, hasty.stop(&site)?, unheard_of.stop(&site)?];
    // With empty logs and cold caches, each event must come from its object.
    site.wait_until_tiered(written.iter().map(|it| it.events * HALF.payload_bytes as u64).sum())?;
    site.restart(&[Role::Host])?;
    written.iter().try_for_each(|written| written.check(&site))
}

#[test]
fn each_host_in_turn_crashes_returns_and_is_given_load_again() -> Result<()> {
    let mut site = Site::start(BINARY, |plan| plan.flag(Role::Host, "--tier-after=1s"))?;
    let shape = Shape { writers: 500, payload_bytes: 1000, events_per_s: Some(2000), events: u64::MAX };
    let load = Load::start(&site, &site.create_stream("events", StreamSettings::default())?, shape);
    for host in 0..3 {
        load.advance(1000)?;
        site.host(host).kill()?;
        site.wait_until_replaced(host)?;
        load.advance(1000)?;
        site.cluster.node(Role::Host, host).restart()?;
        site.wait_until_even()?;
        let status = site.wait_until("a status", |_| true)?;
        let segments = status.hosts[host].containers.iter().map(|it| it.segments.len()).sum::<usize>();
        ensure!(segments > 0, "the host that returned has no segments: {status:?}");
    }
    load.advance(1000)?;
    load.stop(&site)?.check(&site)
}

/// A container first looks for stray objects a few seconds after it starts, so this one does after it wakes. Its
/// successor's objects are strange to it, and nobody who could tell it of its successor is awake.
#[test]
fn a_deposed_host_that_nobody_can_tell_deletes_nothing() -> Result<()> {
    const LONGER_THAN_A_COLLECTION: Duration = Duration::from_secs(7);
    let mut site = Site::start(BINARY, |plan| plan.flag(Role::Host, "--tier-after=200ms"))?;
    let shape = Shape { writers: 50, payload_bytes: 1000, events_per_s: None, events: 1000 };
    let stream = site.create_stream("events", StreamSettings::default())?;
    site.host(0).freeze()?;
    let load = Load::start(&site, &stream, shape);
    load.reach(shape.events)?;
    site.wait_until_replaced(0)?;
    site.wait_until_tiered(shape.events * shape.payload_bytes as u64)?;
    let objects = site.objects()?;

    let could_tell = |node: &&mut Node| matches!(node.role, Role::LogServer | Role::Controller);
    site.cluster.nodes.iter_mut().filter(could_tell).try_for_each(|node| node.process.freeze())?;
    site.host(0).resume()?;
    site.run(site.env.sleep(LONGER_THAN_A_COLLECTION).map(anyhow::Ok))?;
    site.cluster.nodes.iter_mut().filter(could_tell).try_for_each(|node| node.process.resume())?;
    ensure!(objects.iter().all(|(path, _)| path.exists()), "of {objects:?}, some are gone");

    site.wait_until_even()?;
    site.restart(&[Role::Host])?;
    load.stop(&site)?.check(&site)
}
