//! A till numbers each day's payments from 1, and forgets its name between days.

use anabranch_client::{Force, NamedWriter};
use anabranch_model::{GenerationInStream, Sequence};

use super::*;

pub async fn send(till: Result<NamedWriter>, day: &str) -> Result<GenerationInStream> {
    let mut till = till?;
    till.write(Sequence(1), day, "event").await?.await?;
    Ok(till.generation())
}

pub async fn pay(stream: &Stream, day: &str) -> Result<GenerationInStream> {
    send(stream.named_writer("till").await, day).await
}

pub async fn pay_afresh(stream: &Stream, day: &str) -> GenerationInStream {
    stream.forget_writer("till").await.unwrap();
    pay(stream, day).await.unwrap()
}

pub async fn replay(stream: &Stream, day: &str, generation: GenerationInStream) -> Result<()> {
    send(stream.resume_writer("till", generation).await, day).await.map(drop)
}

/// Gives the generation that it then has.
async fn replay_lost(stream: &Stream, day: &str, lost: GenerationInStream) -> GenerationInStream {
    assert_eq!(replay(stream, day, lost).await, Err(Error::WriterLost));
    pay(stream, day).await.unwrap()
}

pub async fn days(stream: &Stream) -> String {
    let mut keys = keys_from(stream, Start::Head).await.unwrap();
    keys.sort();
    String::from_utf8(keys.join(&b' ')).unwrap()
}

#[track_caller]
pub fn assert_refused<T: std::fmt::Debug>(outcome: Result<T>, remedy: &str) {
    assert!(matches!(&outcome, Err(Error::Invalid(why)) if why.contains(remedy)), "{outcome:?}");
}

#[test]
fn a_replaced_streams_generation_neither_opens_nor_ends_the_new_streams_use_of_the_name() {
    World::run(1, async |world| {
        let (_site, client, mut stream) = start(&world).await;
        let mut earlier = vec![pay(&stream, "mon").await.unwrap()];
        while earlier.len() < 4 {
            stream.delete().await.unwrap();
            stream = client.create_stream("payments", 1, Default::default()).await.unwrap();
            let current = pay(&stream, "tue").await.unwrap();
            for &old in &earlier {
                assert_eq!(replay(&stream, "mon", old).await, Err(Error::WriterForgotten));
                stream.forget_writer_generation("till", old).await.unwrap();
            }
            replay(&stream, "tue", current.to_string().parse().unwrap()).await.unwrap();
            assert_eq!(days(&stream).await, "tue");
            earlier.push(current);
        }
    });
}

#[test]
fn each_lost_generation_is_replayed_once_and_no_forgotten_one_returns() {
    for (segments, kind) in [(1, Kind::Single), (4, Kind::Standby)] {
        World::run(1, async |world| {
            let old = Deployment::start(&world, tuning(2)).await;
            let client = old.client().await;
            let stream = client.create_stream("tills", segments, Default::default()).await.unwrap();
            let mut run = Run::start(&client, &target(&old), kind, &Progress::default()).await.unwrap();
            if kind == Kind::Standby {
                run.back_up().await.unwrap();
            }
            let (sun, mon) = (pay_afresh(&stream, "sun").await, pay_afresh(&stream, "mon").await);
            let backup = run.back_up().await.unwrap().backup;
            let (tue, wed) = (pay_afresh(&stream, "tue").await, pay_afresh(&stream, "wed").await);

            let (site, client) = promote(&old, &backup, 1).await;
            let stream = client.stream("tills").await.unwrap();
            assert_refused(replay(&stream, "tue", tue).await, "forget the writer");
            assert_refused(stream.forget_writer_generation("till", tue).await, "forget the writer");
            replay(&stream, "mon", mon).await.unwrap();
            stream.forget_writer_generation("till", mon).await.unwrap();
            for over in [sun, mon] {
                assert_eq!(replay(&stream, "over", over).await, Err(Error::WriterForgotten));
            }
            let new_tue = replay_lost(&stream, "tue", tue).await;
            replay(&stream, "tue", new_tue).await.unwrap();
            assert_refused(replay(&stream, "wed", wed).await, "forget the writer");

            // The replay goes on after a move.
            storage(&site)
                .delete(site.backend.objects().keys().find(|it| it.starts_with("backups/")).unwrap())
                .await
                .unwrap();
            let (_site, client) = promote(&site, &back_up(&site, &client).await, 1).await;
            let stream = client.stream("tills").await.unwrap();
            replay(&stream, "tue", new_tue).await.unwrap();
            stream.forget_writer_generation("till", new_tue).await.unwrap();
            let new_wed = replay_lost(&stream, "wed", wed).await;
            stream.forget_writer_generation("till", new_wed).await.unwrap();
            for lost in [tue, wed] {
                assert_eq!(replay(&stream, "late", lost).await, Err(Error::WriterLost));
            }
            for over in [sun, mon, new_tue, new_wed] {
                assert_eq!(replay(&stream, "over", over).await, Err(Error::WriterForgotten));
            }
            assert_eq!(days(&stream).await, "mon sun tue wed");
        });
    }
}

#[test]
fn generations_of_a_lost_stream_are_replayed_once_into_its_replacement() {
    World::run(1, async |world| {
        let (old, client, stream) = start(&world).await;
        let (backup, mut lost) = (back_up(&old, &client).await, Vec::new());
        stream.delete().await.unwrap();
        for name in ["payments", "a", "b", "c"] {
            let stream = client.create_stream(name, 1, Default::default()).await.unwrap();
            lost.push((name, pay_afresh(&stream, "tue").await, pay_afresh(&stream, "wed").await));
        }

        // Some of these hosts' containers have no seed.
        let (_site, client) = promote(&old, &backup, 3).await;
        world.sleep(10 * SECOND).await;
        let stream = client.stream("payments").await.unwrap();
        assert_refused(replay(&stream, "tue", lost[0].1).await, "replace the stream");
        stream.delete().await.unwrap();
        for (name, tue, wed) in lost {
            let stream = client.create_stream(name, 1, Default::default()).await.unwrap();
            let tue = replay_lost(&stream, "tue", tue).await;
            assert_refused(replay(&stream, "wed", wed).await, "forget the writer");
            stream.forget_writer_generation("till", tue).await.unwrap();
            assert_eq!(
                stream.resume_writer("till", GenerationInStream(stream.id(), wed.1)).await.err(),
                Some(Error::WriterLost)
            );
            let wed = replay_lost(&stream, "wed", wed).await;
            for _ in 0..2 {
                send(stream.resume_writer("till", wed).await, "wed").await.unwrap();
            }
            assert_eq!(days(&stream).await, "tue wed");
        }
    });
}

#[test]
fn a_replay_without_a_generation_is_not_skipped_after_a_lost_forget() {
    for segments in [1, 4] {
        World::run(1, async |world| {
            let (old, client, _) = start(&world).await;
            let stream = client.create_stream("tills", segments, Default::default()).await.unwrap();
            let mon = pay_afresh(&stream, "mon").await;
            let backup = back_up(&old, &client).await;
            pay_afresh(&stream, "tue").await;

            let (_site, client) = promote(&old, &backup, 1).await;
            let stream = client.stream("tills").await.unwrap();
            assert_eq!(pay(&stream, "tue").await, Err(Error::WriterLocked));
            replay(&stream, "mon", mon).await.unwrap();
            assert_eq!(
                pay(&stream, "tue").await,
                Err(Error::WriterLocked),
                "Monday's replay unlocks nothing"
            );
            assert_eq!(stream.forget_writer("till").await, Err(Error::WriterLocked));
            stream.forget_writer_generation("till", mon).await.unwrap();
            pay(&stream, "tue").await.unwrap();
            assert_eq!(days(&stream).await, "mon tue");
        });
    }
}

/// Each use begins with so many events that are `alike`.
fn replay_a_later_use_without_its_generation(alike: u64, is_batched: bool) {
    World::run(1, async |world| {
        let work = async |till: Result<NamedWriter>, day: &str| {
            let mut till = till?;
            for number in 1..=alike {
                let ack = till.write(Sequence(number), "open", "event").await?;
                if !is_batched {
                    ack.await?;
                }
            }
            till.write(Sequence(100), day, "event").await?.await.map(|()| till.generation())
        };
        let (old, client, stream) = start(&world).await;
        let mon = work(stream.named_writer("till").await, "mon").await.unwrap();
        let backup = back_up(&old, &client).await;
        stream.forget_writer("till").await.unwrap();
        work(stream.named_writer("till").await, "tue").await.unwrap();
        let wanted = days(&stream).await;

        let (_site, client) = promote(&old, &backup, 1).await;
        let stream = client.stream("payments").await.unwrap();
        let replayed = work(stream.named_writer("till").await, "tue").await;
        assert_eq!(replayed, Err(Error::WriterLocked), "the replay was skipped");
        work(stream.resume_writer("till", mon).await, "mon").await.unwrap();
        stream.forget_writer_generation("till", mon).await.unwrap();
        work(stream.named_writer("till").await, "tue").await.unwrap();
        assert_eq!(days(&stream).await, wanted);
    });
}

#[test]
fn a_later_use_that_begins_with_the_same_event_is_not_skipped() {
    for (alike, is_batched) in [(1, false), (7, false), (7, true)] {
        replay_a_later_use_without_its_generation(alike, is_batched);
    }
}

#[test]
fn a_later_use_that_begins_with_the_same_eight_events_is_not_skipped() {
    replay_a_later_use_without_its_generation(8, true);
}

#[test]
fn an_event_that_was_stored_since_the_restore_is_not_taken_for_the_backups() {
    World::run(1, async |world| {
        let (old, client, stream) = start(&world).await;
        let opened = stream.named_writer("till").await.unwrap().generation();
        let (_site, client) = promote(&old, &back_up(&old, &client).await, 1).await;
        let stream = client.stream("payments").await.unwrap();
        replay(&stream, "mon", opened).await.unwrap();
        replay(&stream, "repeat", opened).await.unwrap();
        assert_eq!(days(&stream).await, "mon");
    });
}

/// Gives the restored stream, and the generation of a Monday that came after its backup.
async fn lose_monday(world: &World) -> (Arc<Deployment>, Stream, GenerationInStream) {
    let (old, client, stream) = start(world).await;
    let backup = back_up(&old, &client).await;
    let mon = pay(&stream, "mon").await.unwrap();
    let (site, client) = promote(&old, &backup, 1).await;
    (site, client.stream("payments").await.unwrap(), mon)
}

#[test]
fn a_lost_generation_stays_refused_once_its_stream_is_replaced() {
    World::run(1, async |world| {
        let create =
            async |client: &Client| client.create_stream("tills", 1, Default::default()).await.unwrap();
        let (old, client, _) = start(&world).await;
        let backup = back_up(&old, &client).await;
        let mon = pay(&create(&client).await, "mon").await.unwrap();

        let (_site, client) = promote(&old, &backup, 1).await;
        let stream = create(&client).await;
        let replayed = replay_lost(&stream, "mon", mon).await;
        stream.forget_writer_generation("till", replayed).await.unwrap();
        assert_eq!(replay(&stream, "mon", replayed).await, Err(Error::WriterForgotten));
        stream.delete().await.unwrap();
        let late = replay(&create(&client).await, "mon", mon).await;
        assert!(late.is_err(), "a forgotten generation has returned");
    });
}

#[test]
fn a_forget_before_the_replay_does_not_end_a_lost_generation() {
    World::run(1, async |world| {
        let (_site, stream, mon) = lose_monday(&world).await;
        assert_eq!(stream.forget_writer_generation("till", mon).await, Err(Error::WriterLost));
        replay_lost(&stream, "mon", mon).await;
        assert_eq!(days(&stream).await, "mon");
    });
}

#[test]
fn a_use_that_was_replayed_without_its_generation_is_not_adopted_again() {
    World::run(1, async |world| {
        let (_site, stream, mon) = lose_monday(&world).await;
        let opened = pay(&stream, "mon").await.unwrap();
        stream.forget_writer_generation("till", opened).await.unwrap();
        assert_eq!(days(&stream).await, "mon");
        replay(&stream, "mon", mon).await.ok();
        pay(&stream, "tue").await.unwrap();
        assert_eq!(days(&stream).await, "mon tue", "the late copy was stored");
    });
}

#[test]
fn a_use_that_was_being_opened_during_the_backup_is_not_called_forgotten() {
    World::run(1, async |world| {
        let names = Vec::from_iter((0..8).map(|it| format!("till-{it}")));
        let ((old, client, stream), mut tills) = (start(&world).await, Vec::new());
        for _ in &names {
            tills.push(old.client().await.stream("payments").await.unwrap());
        }
        let mut opening = Vec::new();
        // Each stalls after another number of round trips.
        for (trips, name) in names.iter().enumerate() {
            let mut open = Box::pin(futures::future::maybe_done(tills[trips].named_writer(name)));
            for _ in 0..trips {
                _ = futures::poll!(&mut open);
                world.sleep(SECOND / 100).await;
            }
            opening.push(open);
        }
        pay(&stream, "another till").await.unwrap();
        let (backup, mut generations) = (back_up(&old, &client).await, Vec::new());
        for mut open in opening {
            (&mut open).await;
            generations.push(open.as_mut().take_output().unwrap().unwrap().generation());
        }

        let (_site, client) = promote(&old, &backup, 1).await;
        let stream = client.stream("payments").await.unwrap();
        for (name, generation) in names.iter().zip(generations) {
            let refusal = stream.resume_writer(name, generation).await.err();
            assert!(matches!(refusal, None | Some(Error::WriterLost)), "{name}: {refusal:?}");
        }
    });
}

#[test]
fn a_forget_before_the_replay_does_not_end_the_backups_own_use() {
    World::run(1, async |world| {
        let (old, client, stream) = start(&world).await;
        let mon = pay(&stream, "mon").await.unwrap();
        let mut run = Run::start(&client, &target(&old), Kind::Single, &Progress::default()).await.unwrap();
        let backup = run.back_up().await.unwrap().backup;
        let mut till = stream.resume_writer("till", mon).await.unwrap();
        till.write(Sequence(2), "late", "event").await.unwrap().await.unwrap();

        let (_site, client) = promote(&old, &backup, 1).await;
        let stream = client.stream("payments").await.unwrap();
        // Asking about a forget must not count as the opening.
        for given in [Some(mon), None, Some(mon)] {
            assert_eq!(stream.forget_writer_with("till", given, Force::No).await, Err(Error::WriterLocked));
        }
        let mut till = stream.resume_writer("till", mon).await.expect("its lost event is not asked for");
        for (number, key) in [(1, "mon"), (2, "late")] {
            till.write(Sequence(number), key, "event").await.unwrap().await.unwrap();
        }
        stream.forget_writer_generation("till", mon).await.unwrap();
        assert_eq!(days(&stream).await, "late mon");
    });
}
