use anabranch_fuzz::gateway::{Gateway, request};
use anabranch_model::{Retention, StreamSettings, Token};
use anabranch_world::World;

use crate::gateway::{MILLISECOND, SECOND};

const LATEST: &str = "GET /v1/streams/s/events?key=k&latest=true";

#[test]
fn a_follower_that_takes_over_a_drafted_page_starts_where_it_asked() {
    World::run(0, async |world| {
        let gateway = Gateway::start(&world).await;
        let creation = gateway.client.create_stream("s", 1, Default::default());
        let stream = gateway.deployment.finish("a stream", creation).await;
        gateway.call("POST /v1/streams/s/batch", b"{\"data\":1}\n{\"data\":2}\n{\"data\":3}").await;
        let query = format!("limit=1&until={}", Token::from(stream.tail().await.unwrap()));
        let page = gateway.call(&format!("GET /v1/streams/s/events?{query}"), b"").await.1;
        world.sleep(20 * MILLISECOND).await;
        let from = page["position"].as_str().unwrap();
        let follow = request(&format!("GET /v1/streams/s/follow?{query}&from={from}"), b"");
        let mut follower = gateway.send(&follow).await;
        assert_eq!(follower.status().await, Some(200));
        assert_eq!(follower.line().await.unwrap()["position"], from);
        assert_eq!(follower.line().await.unwrap()["events"][0]["data"], "2");
    });
}

#[test]
fn a_live_key_has_one_latest_event_wherever_retention_overtakes_the_search() {
    World::run(0, async |world| {
        let (gateway, node) = (Gateway::start(&world).await, world.node("gateway"));
        let retention = Retention { age: Some(3 * SECOND), bytes: None };
        let creation = gateway.client.create_stream("s", 1, StreamSettings { retention, autoscale: None });
        let stream = gateway.deployment.finish("a stream", creation).await;
        let (mut writer, env) = (stream.writer(), world.env());
        let _writing = world.env().spawn(async move {
            while writer.write("k", vec![b'x'; 8 << 10]).await.is_ok() {
                env.sleep(100 * MILLISECOND).await;
            }
        });
        world.sleep(5 * SECOND).await;
        let mut overtaken = 0;
        for polls in (1..60).step_by(2) {
            let stall = async {
                world.env().timeout(SECOND, node.pause_after(polls)).await;
                node.pause();
                let cut = stream.tail().await.unwrap().places[0].offset;
                world.sleep(12 * SECOND).await;
                overtaken += u32::from(stream.head().await.unwrap().places[0].offset > cut);
                node.resume();
            };
            let ((), (status, page)) = futures::join!(stall, gateway.call(LATEST, b""));
            let events = page["events"].as_array().map(Vec::len);
            assert_eq!((status, events), (200, Some(1)), "after {polls} polls: {}", page["error"]);
        }
        assert!(overtaken >= 10, "{overtaken}");
    });
}

#[test]
fn the_latest_of_several_of_the_largest_events_is_found() {
    World::run(0, async |world| {
        let gateway = Gateway::start(&world).await;
        let creation = gateway.client.create_stream("s", 1, Default::default());
        let mut writer = gateway.deployment.finish("a stream", creation).await.writer();
        for letter in ["a", "b", "c"] {
            writer.write("k", letter.repeat(8 << 20)).await.unwrap().await.unwrap();
        }
        assert!(gateway.call(LATEST, b"").await.1["events"][0]["data"] == "c".repeat(8 << 20));
    });
}
