use anabranch_client::{Error, MAX_STATE_VALUE_BYTES, Result, StoredEvent, Stream, Verdict, Worker};

use crate::SECOND;
use crate::cluster::keyed_state::named;
use crate::events::read;
use crate::rig::run;

/// It rejects an event only once it has done half of its work.
async fn append(worker: &mut Worker, output: &Stream, event: &StoredEvent) -> Result<Verdict<()>> {
    let joined = [worker.state().get("k")?.unwrap_or_default(), event.payload().into()].concat();
    worker.state().put("k", &joined)?;
    worker.write(output, "k", joined).await?;
    match event.payload() {
        b"bad" => {
            worker.state().set_timer("k", Default::default()).map(|()| Verdict::Reject("no good".into()))
        }
        b"big" => match worker.state().put("k", vec![0; MAX_STATE_VALUE_BYTES + 1]) {
            Err(error @ Error::TooLarge { .. }) => Ok(Verdict::Reject(error.to_string())),
            put => put.map(Verdict::Accept),
        },
        _ => Ok(Verdict::Accept(())),
    }
}

async fn work(mut worker: Worker, output: Stream, failed: Stream) -> Result<()> {
    loop {
        for event in worker.next_batch().await? {
            worker
                .or_dead_letter(&event, &failed, async |worker| append(worker, &output, &event).await)
                .await?;
        }
    }
}

fn payloads(events: &[StoredEvent]) -> Vec<&str> {
    events.iter().map(|event| str::from_utf8(event.payload()).unwrap()).collect()
}

#[test]
fn a_failing_event_becomes_one_dead_letter_and_leaves_nothing_else_even_if_a_try_is_cancelled() {
    run(1, async |cluster| {
        let (input, output, failed) = (
            cluster.stream("in", 1).await,
            cluster.stream("out", 1).await,
            cluster.stream("failed", 1).await,
        );
        let mut writer = input.writer();
        for payload in ["a", "bad", "b", "big", "c"] {
            writer.write("k", payload).await.unwrap();
        }
        let (env, mut worker) =
            (cluster.world.node("admin").env(), input.worker("joins", named("ann")).await.unwrap());
        for event in worker.next_batch().await.unwrap() {
            let hang = async |worker: &mut Worker| {
                append(worker, &output, &event).await.and(std::future::pending::<Result<Verdict<()>>>().await)
            };
            assert_eq!(env.timeout(SECOND / 10, worker.or_dead_letter(&event, &failed, hang)).await, None);
        }
        assert!(matches!(worker.commit().await, Err(Error::Aborted { .. })));
        assert_eq!(
            env.timeout(SECOND * 10, env.spawn(work(worker, output.clone(), failed.clone()))).await,
            None
        );

        assert_eq!(payloads(&read(&output).await), ["a", "ab", "abc"]);
        let (letters, bad) = (read(&failed).await, &read(&input).await[1]);
        assert_eq!((payloads(&letters), letters[0].time()), (vec!["bad", "big"], bad.time()));
        assert_eq!(letters[0].header("dead-letter-reason"), Some(&b"no good"[..]));
        assert_eq!(letters[0].header("dead-letter-id"), Some(bad.id().to_string().as_bytes()));
    });
}
