//! A worker's start counts only for a new group.

use anabranch_client::{Error, Start, WorkerOptions};

use crate::events::write;
use crate::rig::run;

#[test]
fn a_group_takes_its_own_start_or_the_head_again_and_refuses_any_other() {
    run(1, async |cluster| {
        let (stream, client) = (cluster.stream("events", 2).await, cluster.client("operator").await);
        let early = Start::At(stream.tail().await.unwrap());
        write(&stream, 0..10).await;
        let starts = [Start::Head, Start::Tail, early, Start::At(stream.tail().await.unwrap())];
        for own in 0..starts.len() {
            let group = format!("group-{own}");
            let join = async |start: &Start| {
                let options = WorkerOptions { start: start.clone(), ..WorkerOptions::default() };
                stream.worker(&group, options).await?.leave().await
            };
            join(&starts[own]).await.unwrap();
            let committed = client.group(&group).await.unwrap().position;
            write(&stream, 0..10).await;
            for (given, start) in starts.iter().enumerate() {
                match join(start).await {
                    joined if given == own || given == 0 => assert_eq!(joined, Ok(())),
                    Err(Error::Invalid(why)) => assert!(why.contains("cannot take effect"), "{why}"),
                    joined => panic!("start {given} after start {own}: {joined:?}"),
                }
            }
            assert_eq!(client.group(&group).await.unwrap().position, committed);
        }
    });
}

#[test]
fn a_group_takes_its_own_start_again_though_no_new_group_could_start_there() {
    run(1, async |cluster| {
        let stream = cluster.stream("events", 2).await;
        let from = |position| WorkerOptions { start: Start::At(position), ..WorkerOptions::default() };
        let mut start = stream.tail().await.unwrap();
        stream.worker("old", from(start.clone())).await.unwrap().leave().await.unwrap();
        // After a move, the program's position names the cluster that the group has come from.
        start.cluster.as_mut().unwrap().0 ^= 1;
        stream.worker("old", from(start.clone())).await.unwrap().leave().await.unwrap();
        assert!(matches!(stream.worker("new", from(start)).await, Err(error) if error.is_refusal()));
    });
}
