//! Every call of every service, against every kind of credential.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anabranch_client::{Error, Secret};
use anabranch_model::{Address, Grant, Principal, Right, codec};
use anabranch_platform::Env;
use anabranch_processes::Role;
use anabranch_tls::{Authority, CA_FILE, NodeCerts};
use anabranch_wire::calls::{
    backup, control, events, file_store, health, log_server, orders, registry, releases, standby, tokens,
};
use anabranch_wire::rpc::{Method, Service};
use anyhow::Result;

use crate::security::cases::{Holder, Scene};
use crate::security::raw::Request;
use crate::security::rig::Rig;

type Calls = &'static [(Method, &'static str)];

const FOR_CLIENTS: [Calls; 5] = [
    events::EventsCall::CALLS,
    control::ControlCall::CALLS,
    tokens::TokensCall::CALLS,
    releases::ReleasesCall::CALLS,
    backup::BackupCall::CALLS,
];
const FOR_NODES: [Calls; 6] = [
    registry::RegistryCall::CALLS,
    log_server::LogServerCall::CALLS,
    file_store::FileStoreCall::CALLS,
    health::HealthCall::CALLS,
    orders::OrdersCall::CALLS,
    standby::StandbyCall::CALLS,
];

/// With an empty head, which is enough to see whether they get as far as being read.
fn bare(services: &[Calls]) -> Vec<Request> {
    services
        .concat()
        .into_iter()
        .map(|(method, _)| Request { method, head: Vec::new(), body: Vec::new() })
        .collect()
}

fn name(request: &Request) -> &'static str {
    let all = [FOR_CLIENTS.concat(), FOR_NODES.concat()].concat();
    all.into_iter().find(|(method, _)| *method == request.method).expect("it is a call").1
}

async fn is_denied(request: &Request, env: &Env, address: &Address) -> Result<bool> {
    Ok(matches!(request.ask(env, address).await?, Some(Error::Denied(_))))
}

fn services_declared_in(path: &Path) -> usize {
    match fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| services_declared_in(&entry.unwrap().path())).sum(),
        Err(_) => fs::read_to_string(path).unwrap().matches("service! {").count(),
    }
}

#[test]
fn these_tests_know_of_every_service() {
    let calls = Path::new(env!("CARGO_MANIFEST_DIR")).join("../wire/src/calls");
    assert_eq!(services_declared_in(&calls), FOR_CLIENTS.len() + FOR_NODES.len());
}

#[test]
fn every_node_denies_every_call_with_a_missing_wrong_or_revoked_token() -> Result<()> {
    Rig::secure(async |rig| {
        let revoked = Holder::Root.token(rig).await?;
        rig.root.revoke_token(revoked.hash().id()).await?;
        for host in rig.hosts() {
            while !is_denied(&Request::of(events::GetRoutes), &rig.bearing(&revoked), &host)
                .await
                .unwrap_or(false)
            {}
        }
        let sound = Scene::set(rig).await?.cases().into_iter().map(|(request, _)| request);
        let requests: Vec<_> = sound.chain(bare(&FOR_CLIENTS)).chain(bare(&FOR_NODES)).collect();
        let callers = [
            ("missing", rig.env.clone()),
            ("wrong", rig.bearing(&Secret::draw())),
            ("revoked", rig.bearing(&revoked)),
        ];
        for node in rig.cluster.nodes.iter().filter(|node| node.index == 0 || node.role == Role::Controller) {
            for (request, (token, env)) in
                requests.iter().flat_map(|it| callers.iter().map(move |by| (it, by)))
            {
                let denied = is_denied(request, env, &node.address).await?;
                assert!(denied, "{} took {} with a {token} token", node.name, name(request));
            }
        }
        Ok(())
    })
}

#[test]
fn no_token_reaches_a_nodes_own_calls_or_any_node_but_a_host() -> Result<()> {
    Rig::secure(async |rig| {
        let root = rig.bearing(&Holder::Root.token(rig).await?);
        let as_node = rig.env.with_tls(rig.certs.clone());
        for node in &rig.cluster.nodes {
            let closed = if node.role == Role::Host { Vec::new() } else { bare(&FOR_CLIENTS) };
            for request in bare(&FOR_NODES).iter().chain(&closed) {
                assert!(
                    is_denied(request, &root, &node.address).await?,
                    "{} took {}",
                    node.name,
                    name(request)
                );
            }
            for request in bare(&FOR_NODES) {
                let denied = is_denied(&request, &as_node, &node.address);
                let denied = match name(&request) {
                    // Once it is let in, this call never gets a reply.
                    "WatchKeeper" => {
                        rig.env.timeout(Duration::from_secs(2), denied).await.unwrap_or(Ok(false))
                    }
                    _ => denied.await,
                };
                assert!(!denied?, "{} denied a node", node.name);
            }
        }
        Ok(())
    })
}

#[test]
fn another_clusters_certificate_makes_no_one_a_node() -> Result<()> {
    Rig::secure(async |rig| {
        let folder = tempfile::tempdir()?;
        let foreign = Authority::open(folder.path())?.issue(&["localhost"])?;
        // It trusts this cluster, so any objection is the cluster's.
        fs::copy(rig.cluster.certs.as_ref().unwrap().join(CA_FILE), foreign.join(CA_FILE))?;
        let env = rig.env.with_tls(Some(NodeCerts::load(&foreign)?));
        for node in &rig.cluster.nodes {
            let answer = Request::of(events::GetRoutes).ask(&env, &node.address).await;
            assert!(answer.is_err(), "{} answered {answer:?}", node.name);
        }
        Ok(())
    })
}

#[test]
fn each_call_is_allowed_to_exactly_those_with_the_right() -> Result<()> {
    Rig::secure(async |rig| {
        let scene = Scene::set(rig).await?;
        let cases = scene.cases();
        for (method, name) in FOR_CLIENTS.concat() {
            assert!(cases.iter().any(|(request, _)| request.method == method), "add a case for {name}");
        }
        let mut holders = Vec::new();
        for holder in Holder::ALL {
            holders.push((holder, rig.bearing(&holder.token(rig).await?)));
        }
        let grants = vec![Grant { right: Right::Admin, prefix: String::new() }];
        let forged = codec::encode(&control::OnBehalfOf {
            token: Default::default(),
            principal: Principal { client: "owner".parse()?, grants },
            quotas: Default::default(),
        });
        for (request, allowed) in &cases {
            let posing = Request { body: forged.clone(), ..request.clone() };
            for (holder, env) in holders.iter().filter(|(holder, _)| !allowed.contains(holder)) {
                // Of the hosts, one owns the segment and the others would relay.
                for (host, request) in rig.hosts().iter().flat_map(|host| [(host, request), (host, &posing)])
                {
                    assert!(is_denied(request, env, host).await?, "{holder:?} may call {}", name(request));
                }
            }
            for (holder, env) in holders.iter().filter(|(holder, _)| allowed.contains(holder)) {
                assert!(
                    !is_denied(request, env, &rig.hosts()[0]).await?,
                    "{holder:?} may not call {}",
                    name(request)
                );
            }
        }
        Ok(())
    })
}
