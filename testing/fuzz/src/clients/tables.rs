//! The calls of compaction, keyed state and backups, among all the others, while compactors run.

use anabranch_client::Compactor;
use anabranch_wire::calls::backup::*;
use anabranch_wire::calls::releases::{CountClients, GetReleases};
use bytes::BytesMut;

use super::*;

pub fn calls(dice: Dice) {
    World::run(0, async |world| {
        let mut tuning = tuning();
        tuning.controller.compaction.least_segment_bytes = 1;
        let (deployment, env) = (Deployment::start(&world, tuning).await, world.env());
        let client = deployment.client().await;
        let compact = |(number, address)| {
            env.spawn(
                Compactor { host: name(&format!("host-{number}")), address, max_keys: 10 }.run(env.clone()),
            )
        };
        let compactors = Vec::from_iter(deployment.host_addresses().into_iter().enumerate().map(compact));
        let mut scene = Scene::new(Caller::new(&world, "host-0", dice), &client).await;
        let compaction = Compaction { keep_tombstones: SECOND };
        deployment.finish("compacting", scene.stream.set_compaction(Some(compaction))).await;
        while scene.caller.dice.has_more() {
            scene.step(&world).await;
            match scene.caller.dice.below(4) {
                0 => compacted_stream(&mut scene).await,
                1 => group(&mut scene).await,
                2 => state(&mut scene).await,
                _ => backup(&mut scene).await,
            };
            env.timeout(SECOND / 10, client.state_of("group", "key")).await;
        }
        drop(compactors);
        scene.require_fit(&deployment, &client).await;
    });
}

async fn compacted_stream(scene: &mut Scene<'_>) -> Option<()> {
    let (request_id, stream) = (scene.request_id().await, scene.map.stream);
    let Scene { caller, segments, .. } = scene;
    let Segment { id: segment, container, range: keys } = caller.dice.pick(segments);
    match caller.dice.below(4) {
        0 => {
            let keep = caller.dice.pick(&[Some(Duration::ZERO), Some(Duration::MAX), None]);
            let compaction = keep.map(|keep_tombstones| Compaction { keep_tombstones });
            caller.call(SetCompaction { request_id, stream, compaction, replaces: None, force: true }).await?
        }
        1 => {
            segments.extend(caller.call(GetBase { stream, keys }).await??.parts.first().map(|it| it.segment))
        }
        2 => {
            let (no_relay, client, from, time) = (false, ClientId::default(), Offset(0), Timestamp(1));
            caller
                .call_while_wanted(FindTime {
                    no_relay,
                    container,
                    segment,
                    client,
                    from,
                    time,
                    skips: Vec::new(),
                })
                .await;
            let (until, least) = (Offset(u64::MAX), None);
            caller.call_while_wanted(FindCommit { no_relay, container, segment, from, until, least }).await;
        }
        _ => scene.positions.push(caller.call(GetHead { stream }).await?),
    }
    Some(())
}

async fn group(scene: &mut Scene<'_>) -> Option<()> {
    let request_id = scene.request_id().await;
    let Scene { caller, positions, .. } = scene;
    if caller.dice.one_in(2) {
        return scene.share().await;
    }
    let to = vec![caller.dice.pick(positions); caller.dice.pick(&[1, 1, 0, 2])];
    let state = caller.dice.pick(&[None, Some(StateReset::Keep), Some(StateReset::Clear)]);
    caller.call(LeaveGroup { member: scene.member.clone() }).await;
    let reset = caller.call(ResetGroup {
        request_id,
        group: name("group"),
        to,
        state,
        is_dry_run: false,
        is_to_head: true,
    });
    positions.push(reset.await?.position);
    Some(())
}

/// Commits any bytes as a key's state.
async fn state(Scene { caller, member, calls, .. }: &mut Scene<'_>) -> Option<()> {
    let changelog = caller.call(OpenChangelog { member: member.clone() }).await?.map;
    let begin = |number| Begin {
        attempt: Attempt(*calls << 32 | number),
        timeout: SECOND,
        member: Some(member.clone()),
        round: None,
        outlasts_keys: false,
    };
    let Enlisted { txn, participant, permit } = caller.call(begin(0)).await?;
    let payload = [&[caller.dice.below(9) as u8], caller.dice.bytes(30)].concat();
    let event = Event::encode(&mut BytesMut::new(), b"key", &payload, Timestamp(1)).ok()?.encoded().clone();
    let Segment { id: segment, container, .. } = changelog.overlapping(KeyRange::of_key(b"key"))[0];
    let (source, bytes) =
        (Source::Shadow { txn, participant, offset: Offset(0), permit }, event.len() as u32);
    let appends = vec![Append { container, segment, bytes, source, caller: Default::default() }];
    let write = Write { no_relay: false, from_relay: false, max_defer_ms: 0, appends };
    let written = caller.call_with(write, event).await?;
    let &Outcome::Shadow { mark, voucher, .. } = written.outcomes.first()? else { return None };
    let (detours, advances, obeyed) = Default::default();
    let receipt = Some(Receipt { participant, shadows: vec![(segment, mark)], detours, advances, obeyed });
    let commit = Commit { txn, receipt, voucher, participants: None };
    caller.call(CommitAndBegin { commit, next: begin(1) }).await.map(drop)
}

async fn backup(Scene { caller, segments, map, .. }: &mut Scene<'_>) -> Option<()> {
    let (Segment { id: segment, container, .. }, no_relay) = (caller.dice.pick(segments), false);
    match caller.dice.below(16) {
        0..6 => {
            let range = Offset(caller.dice.pick(&[0, 56]))..Offset(112);
            let follows = caller.dice.one_in(2).then_some(TailDigest { bytes: 56, checksum: Checksum(0) });
            // Like a subscription, it may wait for events that have not come.
            caller.subscribe(CopyEvents { no_relay, container, segment, range, follows }).await;
        }
        6..10 => {
            let follow = |from| FollowWriters { no_relay, container, follower: 1, from };
            let next = caller.call(follow(None)).await?.next;
            caller.call(follow(Some(next))).await;
        }
        10..13 => drop(caller.call(BeginBackupCut).await),
        13 => drop(caller.call(GetAncestors { stream: map.stream }).await),
        14 => {
            caller.call(GetAccess { known: None }).await;
            caller.call(GetControllerSeed).await;
            caller.call(GetReleases).await;
            caller.call(CountClients).await;
            caller.call(GetCheckedStatus).await;
        }
        _ => caller.call(HoldForBackup).await?,
    }
    Some(())
}
