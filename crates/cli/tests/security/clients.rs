//! An operator sees what a client holds, bounds it, and frees it.

use std::process::Command;

use anabranch_client::{AbortReason, Error, Resource, Right, Sequence, TxnStatus, WorkerOptions};
use anabranch_platform::Backoff;
use anabranch_wire::calls::control::FreeClient;
use anabranch_wire::calls::events::GetRoutes;
use anabranch_wire::rpc::{Peer, PeerSettings};
use anyhow::{Result, ensure};
use serde_json::Value;
use strum::IntoEnumIterator;

use crate::security::raw::Request;
use crate::security::rig::{AN_HOUR, BINARY, HUNG_AFTER, Rig, connect, contents};

const RIGHTS: &[(Right, &str)] = &[(Right::Admin, "s")];

/// Runs `anabranch client` as a node. Returns its output, or else what it complained of.
fn client_command(rig: &Rig, words: &str) -> Result<String> {
    let mut command = Command::new(BINARY);
    command.arg("client").args(words.split(' ')).args(["--connect", rig.hosts()[0].as_str(), "--certs"]);
    let output = command.arg(rig.cluster.certs.as_ref().expect("the cluster is secure")).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

fn shown(rig: &Rig, client: &str, resource: Resource, column: &str) -> Result<u64> {
    let lines = client_command(rig, &format!("show {client} --json"))?;
    let rows = lines.lines().map(serde_json::from_str).collect::<Result<Vec<Value>, _>>()?;
    let row = rows.iter().find(|row| row["resource"] == resource.to_string()).expect("each has a row");
    Ok(row[column].as_u64().expect("it is a number"))
}

#[test]
fn a_quota_that_an_operator_sets_binds_one_client_and_shows_beside_what_it_holds() -> Result<()> {
    Rig::secure(async |rig| {
        let (ann, bob) = (rig.client("ann", RIGHTS).await?, rig.client("bob", RIGHTS).await?);
        client_command(rig, "quota streams=500 transaction-bytes=16MB")?;
        client_command(rig, "quota --for ann streams=1")?;
        let (mut created, mut backoff) = (0, Backoff::default());
        // Hosts hear of a quota a moment after it is set.
        let error = loop {
            match ann.create_stream(&format!("s{created}"), 1, Default::default()).await {
                Ok(_) => created += 1,
                Err(error) => break error,
            }
            backoff.wait(&rig.env).await;
        };
        assert_eq!(error, Error::OverQuota { resource: Resource::Streams, limit: 1 });
        bob.create_stream("s-bob", 1, Default::default()).await?;

        assert_eq!(shown(rig, "ann", Resource::Streams, "held")?, created);
        assert!(shown(rig, "ann", Resource::Connections, "held")? > 0);
        assert_eq!(shown(rig, "ann", Resource::TransactionBytes, "quota")?, 16_000_000);
        assert!(client_command(rig, "list")?.contains(&format!("streams: {created} of 1\n")));
        client_command(rig, "quota --for ann streams=default")?;
        assert_eq!(shown(rig, "ann", Resource::Streams, "quota")?, 500);
        assert!(client_command(rig, "quota colours=3").unwrap_err().to_string().contains("named-writers"));
        Ok(())
    })
}

#[test]
fn one_command_frees_what_a_revoked_client_held_and_leaves_its_events_and_other_clients() -> Result<()> {
    Rig::secure(async |rig| {
        rig.stream("s").await?;
        let mut holdings = Vec::new();
        for name in ["ann", "bob"] {
            let token = rig.token(name, RIGHTS).await?;
            let client = connect(&rig.bearing(&token), &rig.hosts()).await?;
            let (stream, txn) = (client.stream("s").await?, client.begin(AN_HOUR).await?);
            stream.named_writer("till").await?.write(Sequence(1), "k", name).await?.await?;
            holdings.push((token.hash().id(), txn, stream.worker(name, Default::default()).await?));
        }
        let held = |client| -> Result<Vec<_>> {
            let resources = [Resource::OpenTransactions, Resource::NamedWriters, Resource::Groups];
            resources.into_iter().map(|resource| shown(rig, client, resource, "held")).collect()
        };
        assert!(client_command(rig, "free ann").unwrap_err().to_string().contains("revoke it first"));
        assert_eq!(held("ann")?, [1, 1, 1]);

        rig.root.revoke_token(holdings[0].0).await?;
        client_command(rig, "free ann")?;
        assert_eq!(held("ann")?, [0, 0, 1]);
        assert_eq!(rig.root.outcome(holdings[0].1.id()).await?, TxnStatus::Aborted(AbortReason::ClientFreed));
        client_command(rig, "free ann --groups")?;
        assert_eq!((held("ann")?, held("bob")?), (vec![0, 0, 0], vec![1, 1, 1]));
        assert_eq!(contents(&rig.root, "s").await?, ["ann", "bob"]);
        Ok(())
    })
}

#[test]
fn a_freed_clients_group_and_state_pass_to_the_next_client_to_join() -> Result<()> {
    Rig::secure(async |rig| {
        rig.stream("s").await?;
        let mut running = Vec::new();
        for (name, inherited) in [("ann", None), ("bob", Some(b"ann".to_vec()))] {
            rig.root.stream("s").await?.writer().write("k", name).await?.await?;
            let token = rig.token(name, RIGHTS).await?;
            let client = connect(&rig.bearing(&token), &rig.hosts()).await?;
            let mut worker = client.stream("s").await?.worker("g", Default::default()).await?;
            let batch = loop {
                match worker.step().await? {
                    anabranch_client::Step::Events(batch) => break batch,
                    _ => _ = worker.commit().await?,
                }
            };
            for event in &batch {
                assert_eq!((event.payload(), worker.state().get("k")?), (name.as_bytes(), inherited.clone()));
                worker.state().put("k", name)?;
            }
            worker.commit().await?;
            if name == "ann" {
                rig.root.revoke_token(token.hash().id()).await?;
                client_command(rig, "free ann")?;
            }
            running.push(worker);
        }
        client_command(rig, "free ann --groups")?;
        let group = rig.root.group("g").await?;
        assert_eq!((group.members.len(), group.changelog), (1, Some("state~g~s@bob".parse()?)));
        assert_eq!(
            [shown(rig, "ann", Resource::Streams, "held")?, shown(rig, "bob", Resource::Groups, "held")?],
            [0, 1]
        );
        Ok(())
    })
}

#[test]
fn a_freed_group_goes_to_no_client_with_fewer_rights_unless_its_token_names_the_group() -> Result<()> {
    use anabranch_client::Right::{Read, Write};
    Rig::secure(async |rig| {
        rig.stream("s").await?;
        let join = async |token: &_, group| {
            let client = connect(&rig.bearing(token), &rig.hosts()).await?;
            anyhow::Ok(client.stream("s").await?.worker(group, Default::default()).await.map(drop))
        };
        let former = rig.token("ann", &[(Read, "s"), (Read, "pii"), (Write, "out")]).await?;
        for group in ["g", "h"] {
            join(&former, group).await??;
        }
        rig.root.revoke_token(former.hash().id()).await?;
        client_command(rig, "free ann")?;
        for (name, rights, group, is_heir) in [
            ("bob", &[(Read, "s"), (Write, "out")][..], "g", false),
            ("cat", &[(Read, "")], "g", false),
            ("dan", &[(Read, "s"), (Write, "state~g~s")], "h", false),
            ("dan", &[(Read, "s"), (Write, "state~g~s")], "g", true),
            ("eve", &[(Read, ""), (Write, "o")], "h", true),
        ] {
            let joined = join(&rig.token(name, rights).await?, group).await?;
            assert!(
                matches!((&joined, is_heir), (Ok(()), true) | (Err(Error::Denied(_)), false)),
                "{name}: {joined:?}"
            );
        }
        Ok(())
    })
}

#[test]
fn a_late_call_to_free_a_client_leaves_what_it_has_done_with_a_later_token() -> Result<()> {
    Rig::secure(async |rig| {
        rig.stream("s").await?;
        rig.root.revoke_token(rig.token("ann", RIGHTS).await?.hash().id()).await?;
        let (request_id, client) = (rig.root.request_id().await?, "ann".parse()?);
        let late = Request::of(FreeClient { request_id, client, tokens: 1, deletes_groups: true });

        let token = rig.token("ann", RIGHTS).await?;
        let stream = connect(&rig.bearing(&token), &rig.hosts()).await?.stream("s").await?;
        stream.named_writer("till").await?.write(Sequence(1), "k", "v").await?.await?;
        rig.root.revoke_token(token.hash().id()).await?;

        let answer = late.ask(&rig.env.with_tls(rig.certs.clone()), &rig.hosts()[0]).await?;
        assert!(matches!(answer, Some(Error::Invalid(_))), "{answer:?}");
        assert_eq!(shown(rig, "ann", Resource::NamedWriters, "held")?, 1);
        Ok(())
    })
}

#[test]
fn a_client_that_most_hosts_turn_away_as_full_works_through_the_other() -> Result<()> {
    Rig::secure(async |rig| {
        let env = rig.bearing(&rig.token("ann", RIGHTS).await?);
        rig.root.set_quotas(Some("ann"), &[(Resource::Connections, Some(8))]).await?;
        let mut held = Vec::new();
        for host in &rig.hosts()[1..] {
            loop {
                let peer =
                    Peer::new(&env, host.clone(), PeerSettings { cluster: None, rpc_timeout: HUNG_AFTER });
                match peer.call(&GetRoutes).await {
                    Ok(_) => held.push(peer),
                    Err(error) if error.to_string().contains("the host is full") => break,
                    Err(_) => Backoff::default().wait(&env).await,
                }
            }
        }
        for name in ["s0", "s1", "s2"] {
            let client = connect(&env, &rig.hosts()).await?;
            let stream = client.create_stream(name, 6, Default::default()).await?;
            let (mut writer, mut transaction) = (stream.writer(), client.begin(AN_HOUR).await?);
            for key in 0..50 {
                writer.write([key], [b'x'; 2000]).await?;
                transaction.write(&stream, [key], "y").await?;
            }
            writer.flush().await?;
            transaction.commit().await?;
            assert_eq!(contents(&client, name).await?.len(), 100);
        }
        Ok(())
    })
}

#[test]
fn freeing_a_client_removes_its_workers_from_other_clients_groups() -> Result<()> {
    Rig::secure(async |rig| {
        rig.stream("s").await?;
        let mut running = Vec::new();
        for name in ["ann", "bob", "cy"] {
            let token = rig.token(name, RIGHTS).await?;
            let stream = connect(&rig.bearing(&token), &rig.hosts()).await?.stream("s").await?;
            let options =
                WorkerOptions { name: Some(name.into()), member_timeout: HUNG_AFTER, ..Default::default() };
            running.push((token.hash().id(), stream.worker("g", options).await?));
        }
        rig.root.revoke_token(running[1].0).await?;
        client_command(rig, "free bob")?;
        let left = rig.root.group("g").await?.members;
        assert_eq!(Vec::from_iter(left.iter().map(|it| it.name.as_str())), ["ann", "cy"]);
        Ok(())
    })
}

#[test]
fn a_name_that_no_client_has_is_not_freed() -> Result<()> {
    Rig::secure(async |rig| {
        assert!(client_command(rig, "free typo --groups").unwrap_err().to_string().contains("client typo"));
        Ok(())
    })
}

#[test]
fn a_token_that_is_given_for_a_name_is_neither_printed_nor_logged() -> Result<()> {
    Rig::secure(async |rig| {
        let token = rig.token("ann", RIGHTS).await?.reveal();
        rig.stream(&token).await?;
        for node in &rig.cluster.nodes {
            assert!(
                !std::fs::read_to_string(&node.log)?.contains(&token),
                "it is in the log of {}",
                node.name
            );
        }
        assert!(!format!("{:?}", client_command(rig, &format!("free {token}"))).contains(&token));
        Ok(())
    })
}

#[test]
fn no_quota_keeps_an_administrator_from_changing_it_back() -> Result<()> {
    Rig::secure(async |rig| {
        let (ann, ops) = (rig.token("ann", RIGHTS).await?, rig.token("ops", &[(Right::Admin, "")]).await?);
        let all = |limit| Vec::from_iter(Resource::iter().map(|resource| (resource, limit)));
        rig.root.set_quotas(None, &all(Some(0))).await?;
        let (host, settings) =
            (rig.hosts().remove(0), PeerSettings { cluster: None, rpc_timeout: HUNG_AFTER });
        let is_turned_away = async |token| {
            let peer = Peer::new(&rig.bearing(token), host.clone(), settings);
            peer.call(&GetRoutes).await.is_err_and(|it| it.to_string().contains("the host is full"))
        };
        while !is_turned_away(&ann).await {
            Backoff::default().wait(&rig.env).await;
        }
        assert!(!is_turned_away(&ops).await);
        Ok(connect(&rig.bearing(&ops), &[host]).await?.set_quotas(None, &all(None)).await?)
    })
}
