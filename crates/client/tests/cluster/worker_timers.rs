//! How often a transaction's deferred calls wake its process.

use anabranch_client::Settings;

use crate::cluster::meter::Meter;
use crate::events::{payload, read};
use crate::rig::run_with;
use crate::{MILLISECOND, SECOND};

#[test]
fn calls_that_hosts_may_defer_leave_no_watches_meanwhile() {
    run_with(true, 4, 3, async |cluster| {
        cluster.stream("out", 4).await;
        let (meter, env) = Meter::on(cluster.world.node("worker").env());
        let settings = Settings { transaction_linger: 10 * MILLISECOND, ..Settings::default() };
        let client = cluster.client_on(&env, settings).await;
        let stream = client.stream("out").await.unwrap();
        let mut transaction = client.begin(60 * SECOND).await.unwrap();
        transaction.expect_flush_in(10 * SECOND);
        let watches = cluster.world.count("routes_watched");
        for number in 0..200 {
            transaction.write(&stream, payload(number), [0; 1000]).await.unwrap();
        }
        cluster.world.sleep(100 * MILLISECOND).await;
        let received_bytes = meter.received_bytes();
        cluster.world.sleep(3 * SECOND).await;
        assert!(meter.received_bytes() > received_bytes, "the calls were answered at once");
        assert_eq!(cluster.world.count("routes_watched"), watches);
        transaction.commit().await.unwrap();
        assert_eq!(read(&stream).await.len(), 200);
    });
}
