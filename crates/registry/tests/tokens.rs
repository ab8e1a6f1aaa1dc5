//! What following the tokens costs, counted in calls to the registry and in the records that it sends.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anabranch_model::{Error, Grant, Principal, Result, Right, Secret};
use anabranch_registry::embedded::{self, Client, MemoryStore};
use anabranch_registry::{Backend, Listing, Registry, Revision, Swap, Tokens, Versioned};
use anabranch_world::World;
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;

const SECOND: Duration = Duration::from_secs(1);
const TOKENS: u64 = 1000;

struct Counting {
    real: Client,
    /// One for each read, and one for each record that is listed.
    cost: AtomicUsize,
}

impl Counting {
    fn count(&self, listing: &Listing<Bytes>) {
        self.cost.fetch_add(1 + listing.entries.len(), Relaxed);
    }
}

#[async_trait]
impl Backend for Counting {
    async fn get(&self, key: &str) -> Result<Option<Versioned<Bytes>>> {
        self.cost.fetch_add(1, Relaxed);
        self.real.get(key).await
    }

    async fn list(&self, prefix: &str) -> Result<Listing<Bytes>> {
        self.real.list(prefix).await.inspect(|listing| self.count(listing))
    }

    async fn list_changes(&self, prefix: &str, since: Revision) -> Result<Listing<Bytes>> {
        self.real.list_changes(prefix, since).await.inspect(|listing| self.count(listing))
    }

    async fn swap(&self, key: &str, expected: Option<Revision>, value: Option<Bytes>) -> Result<Swap<Bytes>> {
        self.real.swap(key, expected, value).await
    }

    async fn watch(&self, prefix: &str, since: Revision) -> Result<()> {
        self.real.watch(prefix, since).await
    }
}

fn secret(number: u64) -> Secret {
    Secret(number.to_le_bytes().repeat(4).try_into().unwrap())
}

async fn create(tokens: &Tokens, number: u64) {
    let principal = Principal { client: "till".parse().unwrap(), grants: Vec::new() };
    tokens.create(secret(number).hash(), principal, None).await.unwrap();
}

/// `test` gets the tokens of a node whose cost is counted, and those of another node. Returns the cost.
fn cost_of(test: impl AsyncFnOnce(&World, &Tokens, &Tokens)) -> usize {
    World::run(0, async |world| {
        let (env, node) = (world.env(), world.node("registry"));
        let listener = node.env().listen(&node.address(1)).await.unwrap();
        let store = MemoryStore::default().open(&node.env());
        node.start(async |env| drop(embedded::serve(&env, store, listener).await));
        let client = || Client::new(&env, node.address(1));
        let counting = Arc::new(Counting { real: client(), cost: 0.into() });
        let counted = Tokens::follow(&env, Registry::new(&env, counting.clone()));
        let other = Tokens::follow(&env, Registry::new(&env, Arc::new(client())));
        join_all((0..TOKENS).map(|number| create(&other, number))).await;
        world.sleep(SECOND).await;
        counting.cost.store(0, Relaxed);
        test(&world, &counted, &other).await;
        world.sleep(SECOND).await;
        counting.cost.load(Relaxed)
    })
}

#[test]
fn an_unknown_token_costs_one_read() {
    let cost = cost_of(async |_, tokens, _| {
        assert!(matches!(tokens.authenticate(&secret(TOKENS)).await, Err(Error::Denied(_))));
    });
    assert_eq!(cost, 1);
}

#[test]
fn a_new_or_revoked_token_costs_one_listing_of_one_record() {
    let cost = cost_of(async |world, tokens, other| {
        create(other, TOKENS).await;
        world.sleep(SECOND).await;
        other.revoke(secret(0).hash().id()).await.unwrap();
        tokens.revoked(&secret(0)).await;
        assert!(tokens.principal(secret(TOKENS).hash().id()).is_some());
    });
    assert_eq!(cost, 4);
}

#[test]
fn a_flood_of_unknown_tokens_costs_few_reads_and_does_not_keep_a_new_token_out() {
    let cost = cost_of(async |_, tokens, other| {
        let flood = join_all((1..10_000).map(async |it| tokens.authenticate(&secret(TOKENS + it)).await));
        let newcomer = async {
            create(other, TOKENS).await;
            tokens.authenticate(&secret(TOKENS)).await
        };
        let (flood, newcomer) = futures::join!(flood, newcomer);
        assert!(flood.iter().all(Result::is_err) && newcomer.is_ok());
    });
    assert!(cost < 60, "{cost}");
}

/// It could not be revoked, since the registry has no record of it.
#[test]
fn a_token_that_a_restored_registry_lacks_loses_its_connections() {
    World::run(0, async |world| {
        let (env, node, store) = (world.env(), world.node("registry"), MemoryStore::default());
        let start = async || {
            let (listener, store) = (node.env().listen(&node.address(1)).await, store.open(&node.env()));
            node.start(async |env| drop(embedded::serve(&env, store, listener.unwrap()).await));
        };
        start().await;
        let tokens = Tokens::follow(&env, Registry::new(&env, Arc::new(Client::new(&env, node.address(1)))));
        let (backup, token) = (MemoryStore::default(), secret(1));
        create(&tokens, 0).await;
        backup.restore(&store);
        create(&tokens, 1).await;
        tokens.authenticate(&token).await.unwrap();
        world.sleep(SECOND).await;

        node.crash();
        store.restore(&backup);
        start().await;
        world.sleep(60 * SECOND).await;
        assert!(matches!(tokens.revoke(token.hash().id()).await, Err(Error::NotFound(_))));
        assert!(matches!(tokens.authenticate(&token).await, Err(Error::Denied(_))));
        assert!(env.timeout(SECOND, tokens.revoked(&token)).await.is_some(), "its connections would stay");
        assert!(env.timeout(SECOND, tokens.revoked(&secret(0))).await.is_none());
    });
}

#[test]
fn tokens_always_fit_in_one_reply_and_those_that_have_ended_make_room() {
    cost_of(async |world, tokens, _| {
        let create = async |number| {
            let grants = vec![Grant { right: Right::Read, prefix: "x".repeat(200) }; 4000];
            let principal = Principal { client: "till".parse().unwrap(), grants };
            let created = tokens.create(secret(TOKENS + number).hash(), principal, Some(SECOND)).await;
            world.sleep(SECOND).await;
            created
        };
        let mut created = 0;
        while create(created).await.is_ok() {
            created += 1;
            assert!(created < 40, "the tokens have outgrown a reply");
        }
        assert!(created >= 30);
        world.node("world").jump_clock_forward(25 * 3600 * SECOND);
        for number in created..created + 15 {
            create(number).await.unwrap();
        }
        tokens.catch_up().await.unwrap();
        assert!(tokens.identify(&secret(TOKENS)).await.is_err());
        tokens.identify(&secret(TOKENS + created - 1)).await.unwrap();
        tokens.authenticate(&secret(0)).await.unwrap();
    });
}
