//! Two histories of one cluster make badges in the same storage.

use super::*;

impl Rig {
    /// A host of a copy, whose registry names `badge`. It renews that.
    async fn start_copys_host(&self, badge: Option<Badge>) -> Arc<Badged> {
        let (node, env) = (self.world.node("copy-registry"), self.world.env());
        let listener = node.env().listen(&node.address(1)).await.unwrap();
        node.start(async |env| {
            drop(embedded::serve(&env, MemoryStore::default().open(&env), listener).await)
        });
        let registry = Location::Embedded(node.address(1)).connect(&env);
        if let Some(badge) = badge {
            registry.swap(Badge::KEY, None, &badge).await.unwrap();
        }
        let host = Arc::new(self.host_of_both());
        host.find_badge(&registry).await.unwrap();
        let renewer = host.clone();
        env.spawn(async move { renewer.keep_current(&registry, SECOND, || 1, || async { Ok(()) }).await })
            .detach();
        host
    }

    fn host_of_both(&self) -> Badged {
        Badged::new(&self.world.env(), self.storage(["a", "b"]), CLUSTER)
    }

    async fn named(&self) -> Badge {
        self.registry.get::<Badge>(Badge::KEY).await.unwrap().unwrap().value
    }

    async fn require_named_badge_in_each_place(&self) {
        let host = self.host_of_both();
        for name in host.objects_of(self.named().await) {
            assert_eq!(host.storage.require(&name).await, Ok(()));
        }
    }
}

/// Each place also lists the other's object, as file stores do that share a folder.
#[test]
fn an_original_goes_on_under_a_badge_of_its_own_whichever_place_lacks_a_copys_last() {
    for reached in [0, 1] {
        Rig::run(async |rig| {
            rig.found_cluster().await;
            let copy = rig.start_copys_host(Some(rig.named().await)).await;
            for _ in 0..3 {
                rig.put(&copy, "theirs").await.unwrap();
            }
            let partly_put = copy.object_of(Badge { generation: 4, nonce: 7 }, reached);
            for store in ["a", "b"] {
                rig.unstarted_host(store).storage.put(&partly_put, vec![CONTENTS]).await.unwrap();
            }
            assert!(matches!(rig.look(&rig.host_of_both()).await, Some(Err(Error::Damaged(_)))));

            let hosts = [(); 3].map(|()| rig.host_of_both());
            try_join_all(hosts.iter().map(|it| it.catch_up(&rig.registry))).await.unwrap();
            assert_eq!(rig.named().await.generation, 4);
            rig.require_named_badge_in_each_place().await;
            assert_eq!(rig.look(&rig.host_of_both()).await, Some(Ok(())));
        });
    }
}

#[test]
fn a_copy_deletes_no_badge_of_the_originals_until_it_is_claimed() {
    for was_copied_before_the_first in [false, true] {
        Rig::run(async |rig| {
            rig.found_cluster().await;
            let inherited = Some(rig.named().await).filter(|_| !was_copied_before_the_first);
            let copy = rig.start_copys_host(inherited).await;
            for _ in 0..2 * KEPT_BADGES {
                rig.put(&copy, "theirs").await.unwrap();
            }
            rig.require_named_badge_in_each_place().await;
            assert_eq!(copy.badges_in(0).await.unwrap().len() as u64, KEPT_BADGES + 1);
            copy.delete_all_retired_badges().await.unwrap();
            assert_eq!(copy.badges_in(0).await.unwrap().len() as u64, KEPT_BADGES);
        });
    }
}
