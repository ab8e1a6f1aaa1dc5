use anabranch_fuzz::gateway::{Gateway, request};
use anabranch_world::World;

use super::SECOND;

#[test]
fn a_deletion_that_has_waited_at_a_paused_host_leaves_a_later_stream_of_the_name() {
    World::run(0, async |world| {
        let (gateway, node) = (Gateway::start(&world).await, world.node("gateway"));
        let create = || gateway.client.create_stream("s", 1, Default::default());
        let first = gateway.deployment.finish("a stream", create()).await;
        node.pause();
        let mut late = gateway.send(&request("DELETE /v1/streams/s", b"")).await;
        world.sleep(5 * SECOND).await;
        first.delete().await.unwrap();
        create().await.unwrap();
        node.resume();
        assert_eq!(late.status().await, Some(503));
        assert_eq!(gateway.call("GET /v1/streams/s", b"").await.0, 200);
        world.sleep(SECOND).await;
        assert_eq!(gateway.call("DELETE /v1/streams/s", b"").await.0, 204);
    });
}
