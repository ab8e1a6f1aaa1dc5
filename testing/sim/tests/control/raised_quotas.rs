//! No node goes by the default quotas because it has yet to read the real ones.

use std::time::Duration;

use anabranch_client::{Client, Grant, Principal, Right};
use anabranch_model::{Error, Resource};
use anabranch_registry::QuotaStore;
use anabranch_sim::Credential;
use anabranch_sim::pipeline::{Deployment, Tuning};
use anabranch_world::{Conditions, World};

const SECOND: Duration = Duration::from_secs(1);
const DAY: Duration = Duration::from_secs(24 * 3600);

#[test]
fn a_raised_quota_holds_from_the_first_moment_of_each_leader_and_host() {
    World::run(0, async |world| {
        world.set_tls(Credential::node());
        let deployment = Deployment::start(&world, Tuning::default()).await;
        let admin = deployment.client().await;
        let grants = vec![Grant { right: Right::Write, prefix: "payments".into() }];
        let token = admin.create_token(Principal { client: "till".parse().unwrap(), grants }).await.unwrap();
        admin
            .set_quotas(Some("till"), &[(Resource::TransactionSeconds, Some(3 * DAY.as_secs()))])
            .await
            .unwrap();
        world.sleep(SECOND).await;
        let env = world.env().with_tls(Some(Credential::bearer(&token)));
        let till =
            Client::connect_with(&env, &deployment.host_addresses(), Default::default()).await.unwrap();
        let txn = till.begin(2 * DAY).await.unwrap().id();
        world.set_conditions(Conditions { latency: SECOND / 50, ..Conditions::default() });
        for _ in 0..10 {
            for node in deployment.controllers.iter().cloned().chain(deployment.hosts()) {
                node.crash();
                node.start();
            }
            // A caller's own quotas come from its host, and anyone else's from the controller.
            for renewed in futures::future::join_all([&till, &admin].map(|it| it.renew(txn, 2 * DAY))).await {
                assert!(!matches!(renewed, Err(Error::OverQuota { .. })), "{renewed:?}");
            }
            world.sleep(10 * SECOND).await;
        }
        till.renew(txn, 2 * DAY).await.unwrap();
    });
}

#[test]
fn a_store_that_has_caught_up_has_the_registrys_quotas() {
    World::run(0, async |world| {
        world.set_tls(Credential::node());
        let deployment = Deployment::start(&world, Tuning::default()).await;
        let raised = [(Resource::TransactionSeconds, Some(3 * DAY.as_secs()))];
        deployment.client().await.set_quotas(None, &raised).await.unwrap();
        let store = QuotaStore::follow(&world.env(), deployment.registry());
        let defaults = store.table();
        store.catch_up().await;
        let table = store.table();
        assert_ne!(table, defaults);
        assert_eq!(*table, store.get().await.unwrap().table);
    });
}
