//! What a restore locks, and each way of lifting that.

use anabranch_client::Force;
use anabranch_model::{Build, Grant, Level, Right};

use super::generations::{assert_refused, days, pay, replay};
use super::*;

const NEVER_REUSED: Assurances = Assurances { names_never_reused: true, keep_tokens: false };

/// The till has paid on Monday in the streams `a` and `b`, whose segments lie in several containers.
async fn two_streams(world: &World) -> (Arc<Deployment>, Client) {
    let site = Deployment::start(world, tuning(2)).await;
    let client = site.client().await;
    for name in ["a", "b"] {
        let stream = client.create_stream(name, 4, Default::default()).await.unwrap();
        pay(&stream, "mon").await.unwrap();
        stream.named_writer("other").await.unwrap();
    }
    (site, client)
}

/// For the names `till` and `other`, in `a` and then in `b`.
async fn locked(client: &Client) -> Vec<bool> {
    let mut all = Vec::new();
    for stream in ["a", "b"] {
        for name in ["till", "other"] {
            let opened = client.stream(stream).await.unwrap().named_writer(name).await;
            assert!(matches!(opened, Ok(_) | Err(Error::WriterLocked)));
            all.push(opened.is_err());
        }
    }
    all
}

async fn restart_hosts(site: &Deployment) {
    for host in site.hosts() {
        host.crash();
        host.start();
    }
}

#[test]
fn unlocking_frees_one_name_or_a_streams_or_all_for_good_and_keeps_their_numbers() {
    World::run(1, async |world| {
        let (old, client) = two_streams(&world).await;
        let (site, client) = promote(&old, &back_up(&old, &client).await, 2).await;
        let a = client.stream("a").await.unwrap();
        a.named_writer("not in the backup").await.unwrap();
        restart_hosts(&site).await;
        assert_eq!(locked(&client).await, [true; 4]);
        assert_eq!((a.unlock_writer("till").await, a.unlock_writer("typo").await), (Ok(true), Ok(false)));
        assert_eq!(locked(&client).await, [false, true, true, true]);
        a.unlock_all_writers().await.unwrap();
        restart_hosts(&site).await;
        assert_eq!(locked(&client).await, [false, false, true, true]);
        client.unlock_all_writers().await.unwrap();
        assert_eq!(locked(&client).await, [false; 4]);
        pay(&a, "mon").await.unwrap();
        assert_eq!(days(&a).await, "mon");
        a.forget_writer("other").await.unwrap();
    });
}

#[test]
fn force_forgets_a_locked_name_and_an_opening_lets_its_generation_be_forgotten_after_a_restart() {
    World::run(1, async |world| {
        let (old, client) = two_streams(&world).await;
        let mon = pay(&client.stream("b").await.unwrap(), "mon").await.unwrap();
        let (site, client) = promote(&old, &back_up(&old, &client).await, 2).await;
        let (a, b) = (client.stream("a").await.unwrap(), client.stream("b").await.unwrap());
        a.forget_writer_with("till", None, Force::Yes).await.unwrap();
        replay(&b, "mon", mon).await.unwrap();
        restart_hosts(&site).await;
        b.forget_writer_generation("till", mon).await.unwrap();
        for stream in [a, b] {
            pay(&stream, "tue").await.unwrap();
            assert_eq!(days(&stream).await, "mon tue");
        }
        assert_eq!(locked(&client).await, [false, true, false, true]);
    });
}

#[test]
fn a_client_of_the_last_release_is_refused_a_locked_name_until_that_is_unlocked() {
    World::run(1, async |world| {
        let (old, client) = two_streams(&world).await;
        let mon = pay(&client.stream("a").await.unwrap(), "mon").await.unwrap();
        let (site, client) = promote(&old, &back_up(&old, &client).await, 2).await;
        let build = Build { release: Level(2).first_release(), level: Level(2), oldest_level: Level(1) };
        let (env, hosts) = (world.env().as_build(build), site.host_addresses());
        let a =
            Client::connect_with(&env, &hosts, Default::default()).await.unwrap().stream("a").await.unwrap();
        let cure = "anabranch writer unlock";
        assert_refused(pay(&a, "tue").await, cure);
        assert_refused(replay(&a, "mon", mon).await, cure);
        assert_refused(a.forget_writer("till").await, cure);
        assert_refused(a.forget_writer_generation("till", mon).await, cure);
        client.stream("a").await.unwrap().unlock_writer("till").await.unwrap();
        pay(&a, "mon").await.unwrap();
        a.forget_writer("till").await.unwrap();
        pay(&a, "tue").await.unwrap();
        assert_eq!(days(&a).await, "mon tue");
    });
}

#[test]
fn a_name_whose_stream_was_replaced_after_the_backup_is_locked() {
    World::run(1, async |world| {
        let (old, client, stream) = start(&world).await;
        pay(&stream, "mon").await.unwrap();
        let backup = back_up(&old, &client).await;
        stream.delete().await.unwrap();
        pay(&client.create_stream("payments", 1, Default::default()).await.unwrap(), "tue").await.unwrap();
        let (_site, client) = promote(&old, &backup, 1).await;
        assert_eq!(pay(&client.stream("payments").await.unwrap(), "tue").await, Err(Error::WriterLocked));
    });
}

#[test]
fn no_name_is_locked_if_the_backup_or_the_restore_or_its_repeat_says_that_none_is_reused() {
    for when in 0..3 {
        World::run(1, async |world| {
            let given = |at| if at == when { NEVER_REUSED } else { Assurances::default() };
            let (old, client) = two_streams(&world).await;
            let mut run =
                Run::start(&client, &target(&old), Kind::Single, &Progress::default()).await.unwrap();
            run.assurances = given(0);
            let (site, client) =
                promote_assured(&old, &run.back_up().await.unwrap().backup, 2, given(1)).await;
            assert_eq!(locked(&client).await, [when == 2; 4]);
            Restore { assurances: given(2), ..promotion(&site) }.run().await.unwrap();
            assert_eq!(locked(&client).await, [false; 4]);
        });
    }
}

#[test]
fn a_move_that_locks_nothing_keeps_the_locks_of_an_earlier_restore() {
    World::run(1, async |world| {
        let (old, client) = two_streams(&world).await;
        let (site, client) = promote(&old, &back_up(&old, &client).await, 2).await;
        let mut run =
            Run::start(&client, &elsewhere(&site), Kind::Standby, &Progress::default()).await.unwrap();
        client.stream("a").await.unwrap().unlock_writer("till").await.unwrap();
        run.back_up().await.unwrap();
        client.stream("b").await.unwrap().unlock_all_writers().await.unwrap();
        let site = replace(&site, run.back_up().await.unwrap().backup.heir(), 2).await;
        let (target, storage) = (elsewhere(&site), Some(target(&site)));
        site.finish(
            "the move",
            Restore { target, storage, assurances: NEVER_REUSED, ..promotion(&site) }.run(),
        )
        .await;
        assert_eq!(locked(&site.client().await).await, [false, true, false, false]);
    });
}

/// Restores a backup of `site` on new nodes without assurances, and then runs that again with them.
async fn move_and_repeat(site: &Arc<Deployment>, client: &Client, assurances: Assurances) -> Arc<Deployment> {
    let mut run = Run::start(client, &elsewhere(site), Kind::Single, &Progress::default()).await.unwrap();
    let site = replace(site, run.back_up().await.unwrap().backup.heir(), 2).await;
    for assurances in [Assurances::default(), assurances] {
        let (target, storage) = (elsewhere(&site), Some(target(&site)));
        site.finish("the move", Restore { target, storage, assurances, ..promotion(&site) }.run()).await;
    }
    site
}

#[test]
fn a_repeated_restore_lifts_no_lock_of_an_earlier_one() {
    World::run(1, async |world| {
        let (old, client) = two_streams(&world).await;
        let (site, client) = promote(&old, &back_up(&old, &client).await, 2).await;
        client.stream("a").await.unwrap().unlock_writer("till").await.unwrap();
        client.stream("b").await.unwrap().unlock_all_writers().await.unwrap();
        let site = move_and_repeat(&site, &client, NEVER_REUSED).await;
        assert_eq!(locked(&site.client().await).await, [false, true, false, false]);
    });
    World::run(1, async |world| {
        let (old, client, tokens) = secure_site(&world).await;
        let (site, client) = promote(&old, &back_up(&old, &client).await, 1).await;
        client.resume_token(tokens[0].hash().id()).await.unwrap();
        let site = move_and_repeat(&site, &client, KEEP_TOKENS).await;
        assert_eq!(good(&site, &tokens).await, [true, false, false]);
    });
}

/// Three tokens of the client `bank`, which may write anywhere.
async fn secure_site(world: &World) -> (Arc<Deployment>, Client, [Secret; 3]) {
    world.set_tls(Credential::node());
    let ((site, client, _), secrets) = (start(world).await, [1, 2, 3].map(|byte| Secret([byte; 32])));
    for secret in &secrets {
        let grants = vec![Grant { right: Right::Write, prefix: String::new() }];
        let principal = Principal { client: "bank".parse().unwrap(), grants };
        Tokens::follow(&world.env(), site.registry()).create(secret.hash(), principal, None).await.unwrap();
    }
    (site, client, secrets)
}

async fn connect(site: &Deployment, token: &Secret) -> Result<Client> {
    let env = site.world().env().with_tls(Some(Credential::bearer(token)));
    Client::connect_with(&env, &site.host_addresses(), Default::default()).await
}

async fn good(site: &Deployment, tokens: &[Secret]) -> Vec<bool> {
    let mut all = Vec::new();
    for token in tokens {
        let refusal = connect(site, token).await.err();
        assert!(refusal.iter().all(|it| matches!(it, Error::Denied(why) if why.contains("token resume"))));
        all.push(refusal.is_none());
    }
    all
}

#[test]
fn only_the_token_that_a_restore_issues_works_until_others_are_resumed() {
    World::run(1, async |world| {
        let (old, client, tokens) = secure_site(&world).await;
        let (site, restore) = restore_of(&old, &back_up(&old, &client).await, true).await;
        let issued = site.finish("the restore", restore.run()).await.token.unwrap();
        assert!(restore.run().await.unwrap().token.is_none(), "a repeat has issued another");
        assert_eq!(good(&site, &tokens).await, [false; 3]);
        let (admin, [first, second, _]) =
            (connect(&site, &issued).await.unwrap(), tokens.each_ref().map(|it| it.hash().id()));
        admin.resume_token(first).await.unwrap();
        assert_eq!(good(&site, &tokens).await, [true, false, false]);
        admin.revoke_token(second).await.unwrap();
        admin.resume_all_tokens().await.unwrap();
        assert!(matches!(admin.resume_token(second).await, Err(Error::Invalid(_))));
        restart_hosts(&site).await;
        assert_eq!(good(&site, &tokens).await, [true, false, true]);
    });
}

#[test]
fn a_resumed_token_works_at_once_though_its_host_has_not_been_told() {
    World::run(1, async |world| {
        let (old, client, tokens) = secure_site(&world).await;
        let (site, _) = promote(&old, &back_up(&old, &client).await, 1).await;
        let node = Tokens::follow(&world.env(), site.registry());
        world.sleep(SECOND).await;
        // A node takes in changes only so often.
        for token in &tokens {
            Tokens::resume(&site.registry(), Some(token.hash().id())).await.unwrap();
            node.authenticate(token).await.unwrap();
        }
    });
}

#[test]
fn no_token_is_suspended_if_the_backup_or_the_restore_or_its_repeat_says_to_keep_them() {
    for when in 0..3 {
        World::run(1, async |world| {
            let given = |at| if at == when { KEEP_TOKENS } else { Assurances::default() };
            let (old, client, tokens) = secure_site(&world).await;
            let mut run =
                Run::start(&client, &target(&old), Kind::Single, &Progress::default()).await.unwrap();
            run.assurances = given(0);
            let (site, _) = promote_assured(&old, &run.back_up().await.unwrap().backup, 1, given(1)).await;
            assert_eq!(good(&site, &tokens).await, [when != 2; 3]);
            Restore { assurances: given(2), ..promotion(&site) }.run().await.unwrap();
            assert_eq!(good(&site, &tokens).await, [true; 3]);
        });
    }
}

#[test]
fn a_move_that_keeps_tokens_keeps_an_earlier_restores_suspensions_even_without_the_registry() {
    for has_registry in [true, false] {
        World::run(1, async |world| {
            let (old, client, tokens) = secure_site(&world).await;
            let (site, client) = promote(&old, &back_up(&old, &client).await, 1).await;
            let mut run =
                Run::start(&client, &elsewhere(&site), Kind::Standby, &Progress::default()).await.unwrap();
            world.sleep(5 * SECOND).await;
            run.back_up().await.unwrap();
            client.resume_token(tokens[0].hash().id()).await.unwrap();
            world.sleep(SECOND).await;
            let processes = site.cluster.processes();
            let lost = processes.iter().filter(|it| !has_registry && it.node.name().starts_with("registry"));
            lost.for_each(|it| it.lose_for_good());
            let site = replace(&site, run.back_up().await.unwrap().backup.heir(), 1).await;
            let (target, storage) = (elsewhere(&site), Some(target(&site)));
            site.finish(
                "the move",
                Restore { target, storage, assurances: KEEP_TOKENS, ..promotion(&site) }.run(),
            )
            .await;
            assert_eq!(good(&site, &tokens).await, [true, false, false]);
        });
    }
}

#[test]
fn a_client_unlocks_only_its_own_names_and_an_administrator_any() {
    World::run(1, async |world| {
        let (old, client, [token, ..]) = secure_site(&world).await;
        let open =
            async |site: &Deployment| connect(site, &token).await.unwrap().stream("payments").await.unwrap();
        for name in ["till", "other"] {
            open(&old).await.named_writer(name).await.unwrap();
        }
        let (site, admin) = promote_assured(&old, &back_up(&old, &client).await, 1, KEEP_TOKENS).await;
        let (own, admin) = (open(&site).await, admin.stream("payments").await.unwrap());
        assert!(matches!(own.unlock_all_writers().await, Err(Error::Denied(_))));
        assert_eq!(admin.unlock_writer("till").await, Ok(false));
        assert_eq!(own.named_writer("till").await.err(), Some(Error::WriterLocked));
        assert_eq!(admin.unlock_writer_of("bank", "till").await, Ok(true));
        assert_eq!(own.unlock_writer("other").await, Ok(true));
        for name in ["till", "other"] {
            own.named_writer(name).await.unwrap();
        }
    });
}
