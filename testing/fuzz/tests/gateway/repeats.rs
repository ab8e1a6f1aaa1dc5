use anabranch_fuzz::gateway::Gateway;
use anabranch_world::World;

#[test]
fn a_writer_that_is_forgotten_during_its_replay_is_told_so() {
    World::run(0, async |world| {
        let gateway = Gateway::start(&world).await;
        gateway.deployment.finish("a stream", gateway.client.create_stream("s", 1, Default::default())).await;
        let opened = gateway.call("POST /v1/streams/s/writer?writer=w", b"").await.1;
        let writer = format!("writer=w&generation={}", opened["generation"].as_str().unwrap());
        let send = async |number: u32| {
            gateway.call(&format!("POST /v1/streams/s/events?{writer}&sequence={number}"), b"x").await.0
        };
        assert_eq!([send(1).await, send(2).await, send(1).await], [200; 3]);
        assert_eq!(gateway.call(&format!("DELETE /v1/streams/s/writer?{writer}"), b"").await.0, 204);
        assert_eq!(send(2).await, 410);
    });
}

#[test]
fn a_repeated_reset_gets_the_first_answer() {
    World::run(0, async |world| {
        let gateway = Gateway::start(&world).await;
        let creation = gateway.client.create_stream("s", 1, Default::default());
        let stream = gateway.deployment.finish("a stream", creation).await;
        stream.worker("g", Default::default()).await.unwrap().leave().await.unwrap();
        stream.writer().write("k", "x").await.unwrap().await.unwrap();
        let old = gateway.call("GET /v1/groups/g", b"").await.1["position"].take();
        let reset =
            format!("POST /v1/groups/g/reset?request_id={}", gateway.client.request_id().await.unwrap());
        let first = gateway.call(&reset, br#"{"to": "tail"}"#).await.1;
        assert_eq!(first["after"]["position"], gateway.call("GET /v1/groups/g", b"").await.1["position"]);
        gateway.client.reset_group("g", Default::default()).await.unwrap();
        stream.writer().write("k", "y").await.unwrap().await.unwrap();
        let repeat = gateway.call(&reset, br#"{"to": "tail"}"#).await.1;
        assert!(old.is_string() && first["before"]["position"] == old, "{first}");
        assert_eq!(repeat, first);
    });
}

#[test]
fn a_repeated_scale_gets_the_first_answer() {
    World::run(0, async |world| {
        let gateway = Gateway::start(&world).await;
        let creation = gateway.client.create_stream("s", 1, Default::default());
        let (stream, mut tries) = (gateway.deployment.finish("a stream", creation).await, Vec::new());
        for segments in [4, 4, 5, 3, 16, 1] {
            let id = gateway.client.request_id().await.unwrap();
            let scale = format!("POST /v1/streams/s/scale?request_id={id}");
            let body = format!(r#"{{"segments": {segments}}}"#);
            let first = gateway.call(&scale, body.as_bytes()).await.1;
            let epoch = stream.map().await.unwrap().epoch;
            assert!(first["segments"] == segments && first["epoch"] == epoch.0, "{first}");
            tries.push((scale, body, first));
        }
        for (scale, body, first) in tries {
            assert_eq!(gateway.call(&scale, body.as_bytes()).await.1, first);
        }
    });
}
