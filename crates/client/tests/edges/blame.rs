//! Only an event that its stage has rejected becomes a dead letter.

use anabranch_client::{Client, ReadOptions, Settings, Stream, Verdict, Worker, WorkerOptions};
use anabranch_platform::Env;
use futures::FutureExt;

use crate::SECOND;
use crate::events::{read, write};
use crate::rig::run_with;

type Failure = Box<dyn std::error::Error + Send + Sync>;

#[derive(Clone, Copy, Debug)]
enum Use {
    LookUp,
    Ack,
    Flush,
    Read,
    OpenMissing,
}

const USES: [Use; 4] = [Use::LookUp, Use::Ack, Use::Flush, Use::Read];

/// Whether a stage's only event becomes a letter, if its block does `work` with a second stream, passes on
/// any error, and otherwise rejects the event.
fn makes_a_letter(
    has_outage: bool,
    work: impl AsyncFn(&Env, Call) -> Result<(), Failure>,
    what: Use,
) -> bool {
    let made = std::cell::Cell::new(false);
    run_with(false, 3, 1, async |cluster| {
        let (input, letters) = (cluster.stream("in", 1).await, cluster.stream("letters", 1).await);
        write(&input, 0..1).await;
        write(&cluster.stream("other", 4).await, 0..100).await;
        let env = cluster.world.node("worker").env();
        let settings = Settings { write_deadline: Some(10 * SECOND), ..Settings::default() };
        let client = cluster.client_on(&env, settings).await;
        let options = WorkerOptions { member_timeout: 60 * SECOND, ..Default::default() };
        let mut worker = client.stream("in").await.unwrap().worker("stage", options).await.unwrap();
        for event in worker.next_batch().await.unwrap() {
            let call = prepare(client.clone(), client.stream("other").await.unwrap(), what).await;
            if has_outage {
                client.disconnect_for(20 * SECOND);
            }
            let block = async |_: &mut Worker| {
                let worked = work(&env, call).await;
                // The outage must be over, or it would stop the letter too.
                env.sleep(25 * SECOND).await;
                worked.map(|()| Verdict::<()>::Reject("a bad event".into()))
            };
            _ = worker.or_dead_letter(&event, &letters, block).await;
        }
        let is_committed = worker.commit().await.is_ok();
        made.set(!read(&letters).await.is_empty());
        assert_eq!(is_committed, made.get());
    });
    made.get()
}

type Call = futures::future::BoxFuture<'static, Result<(), Failure>>;

async fn prepare(client: Client, stream: Stream, what: Use) -> Call {
    let (mut writer, mut reader) = (stream.writer(), stream.reader(ReadOptions::default()).await.unwrap());
    let call = async move {
        match what {
            Use::LookUp => _ = client.stream("other").await?.latest("key").await?,
            Use::Ack => writer.write("key", "data").await?.await?,
            Use::Flush => {
                writer.write("key", "data").await?;
                writer.flush().await?;
            }
            Use::Read => _ = reader.next_event().await?,
            Use::OpenMissing => {
                let missing = client.stream("missing").await;
                assert!(client.stream("optional").await.is_err());
                missing?;
            }
        }
        Ok(())
    };
    call.boxed()
}

fn require_letters_only_without_an_outage(
    work: impl AsyncFn(&Env, Call) -> Result<(), Failure>,
    uses: &[Use],
) {
    for &what in uses {
        assert!(!makes_a_letter(true, &work, what), "an outage made a letter in {what:?}");
        assert!(makes_a_letter(false, &work, what), "a bad event made no letter after {what:?}");
    }
}

#[test]
fn an_outage_makes_no_letter_through_a_plain_writer() {
    require_letters_only_without_an_outage(async |_, call| call.await, &[Use::Ack, Use::Flush]);
}

#[test]
fn an_outage_makes_no_letter_through_another_task() {
    require_letters_only_without_an_outage(async |env, call| env.spawn(call).await, &USES[..3]);
}

#[test]
fn an_outage_makes_no_letter_through_the_programs_own_timeout() {
    let in_time = async |env: &Env, call: Call| env.timeout(SECOND, call).await.ok_or("too slow")?;
    require_letters_only_without_an_outage(in_time, &USES);
    require_letters_only_without_an_outage(
        async |env, call| in_time(env, env.spawn(call).boxed()).await,
        &USES,
    );
}

#[test]
fn a_bad_event_makes_a_letter_though_its_failure_cancels_a_call() {
    for what in USES {
        assert!(
            makes_a_letter(false, async |_, call| call.now_or_never().unwrap_or(Ok(())), what),
            "{what:?}"
        );
    }
}

#[test]
fn a_bad_event_makes_a_letter_though_another_task_finds_a_stream_missing() {
    let beside = async |env: &Env, call: Call| env.spawn(call).await.or(Ok(()));
    assert!(makes_a_letter(false, beside, Use::OpenMissing));
}

#[test]
fn a_missing_stream_makes_no_letter_if_the_block_fails_with_it() {
    assert!(!makes_a_letter(false, async |_, call| call.await, Use::OpenMissing));
    assert!(!makes_a_letter(false, async |env, call| env.spawn(call).await, Use::OpenMissing));
    let debugs = async |env: &Env, call: Call| Ok(env.spawn(call).await.map_err(|it| format!("{it:?}"))?);
    assert!(!makes_a_letter(false, debugs, Use::OpenMissing));
}

#[test]
fn a_missing_stream_makes_no_letter_though_another_task_meets_it_and_its_error_is_hidden() {
    let hides = async |env: &Env, call: Call| env.spawn(call).await.or(Err("no rate".into()));
    assert!(!makes_a_letter(false, hides, Use::OpenMissing), "a missing stream made a letter");
}

#[test]
fn a_rejection_makes_a_letter_though_the_block_has_done_without_the_store() {
    assert!(makes_a_letter(false, async |_, call| call.await.or(Ok(())), Use::OpenMissing));
    assert!(makes_a_letter(true, async |_, call| call.await.or(Ok(())), Use::LookUp));
}
