//! A restored cluster knows the times of the events that it lets expire.

use anabranch_client::{Error, Event, Retention, Start, StreamSettings, Timestamp, WorkerOptions};
use anabranch_world::World;

use crate::restores::{SECOND, back_up, promote, start};

#[test]
fn a_group_is_refused_the_time_of_an_event_that_expired_after_a_restore() {
    World::run(1, async |world| {
        let (old, client, stream) = start(&world).await;
        let ahead = world.env().wall_clock() + 3600 * SECOND;
        let event = Event::encode(&mut Default::default(), b"key", b"", ahead).unwrap();
        stream.writer().write_event(event).await.unwrap().await.unwrap();
        let (_site, client) = promote(&old, &back_up(&old, &client).await, 1).await;
        let stream = client.stream("payments").await.unwrap();
        let retention = Retention { age: Some(SECOND), bytes: None };
        stream.configure(StreamSettings { retention, autoscale: None }).await.unwrap();
        world.sleep(60 * SECOND).await;
        let join = async |time| {
            let options = WorkerOptions { start: Start::Time(time), ..Default::default() };
            stream.worker("group", options).await.map(drop)
        };
        let refusal = join(ahead).await;
        assert!(matches!(&refusal, Err(Error::Invalid(why)) if why.contains("retention")), "{refusal:?}");
        join(Timestamp(ahead.0 + 1)).await.unwrap();
    });
}
