//! etcd's reasons for refusing reach the caller and the registry's health, and a refusal is not tried again and again.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use anabranch_model::Address;
use anabranch_platform::Env;
use anabranch_processes::Port;
use anabranch_registry::{Registry, RegistryFaultKind};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::registry::deployment::set;
use crate::registry::lone_etcd::{LoneEtcd, location};

/// Does what `etcdctl` would, through etcd's JSON gateway.
pub fn administer(address: &Address, call: &str, request: Value) -> Value {
    try_to_administer(address, call, &request).unwrap_or_else(|answer| panic!("{call}: {answer}"))
}

pub fn try_to_administer(address: &Address, call: &str, request: &Value) -> Result<Value, String> {
    let (mut socket, body) = (TcpStream::connect(address.as_str()).unwrap(), request.to_string());
    let head = format!("POST /v3/{call} HTTP/1.0\r\nHost: localhost\r\nContent-Length: {}", body.len());
    socket.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).unwrap();
    let mut answer = String::new();
    socket.read_to_string(&mut answer).unwrap();
    if !answer.starts_with("HTTP/1.0 200") {
        return Err(answer);
    }
    Ok(serde_json::from_str(answer.split_once("\r\n\r\n").unwrap().1).unwrap())
}

async fn await_health(env: &Env, registry: &Registry, kind: Option<RegistryFaultKind>) {
    let found = async {
        while registry.check_health().await.fault.map(|fault| fault.kind) != kind {
            env.sleep(Duration::from_millis(100)).await;
        }
    };
    assert!(env.timeout(Duration::from_secs(60), found).await.is_some(), "{:?}", registry.health());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_etcd_is_known_to_a_process_that_writes_nothing_until_the_runbooks_remedy() {
    let (env, folder, port) = (&Env::real(), TempDir::new().unwrap(), Port::reserve().unwrap());
    let address = &port.address();
    let _etcd =
        LoneEtcd::start(env, &folder.path().join("data"), address, &["--quota-backend-bytes=2000000"]).await;
    let (idle, filler) = (location([address]).connect(&Env::real()), location([address]).backend(env));
    await_health(env, &idle, None).await;
    let fill = async || {
        let expected = filler.get("filler").await?.map(|found| found.revision);
        filler.swap("filler", expected, Some(vec![0; 100_000].into())).await
    };
    while !fill().await.is_err_and(|error| error.to_string().contains("NOSPACE")) {}
    await_health(env, &idle, Some(RegistryFaultKind::Full)).await;

    let (before, began) = (env.metrics().registry_requests(), env.now());
    for _ in 0..100 {
        assert!(!filler.swap("key", None, Some("x".into())).await.unwrap_err().is_refusal());
    }
    assert!(env.metrics().registry_requests() - before <= 2 + (env.now() - began).as_secs());

    let revision = filler.list("none").await.unwrap().revision.0;
    administer(address, "kv/compaction", json!({ "revision": revision, "physical": true }));
    administer(address, "maintenance/defragment", json!({}));
    let member = &administer(address, "maintenance/alarm", json!({}))["alarms"][0]["memberID"];
    administer(
        address,
        "maintenance/alarm",
        json!({ "action": "DEACTIVATE", "alarm": "NOSPACE", "memberID": member }),
    );
    await_health(env, &idle, None).await;
    set(env, &*filler, "key", Some("value")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_etcd_that_wants_a_login_is_said_to_deny_access() {
    let (env, folder, port) = (&Env::real(), TempDir::new().unwrap(), Port::reserve().unwrap());
    let address = &port.address();
    let _etcd = LoneEtcd::start(env, &folder.path().join("data"), address, &[]).await;
    administer(address, "auth/user/add", json!({ "name": "root", "password": "dummy" }));
    administer(address, "auth/user/grant", json!({ "user": "root", "role": "root" }));
    administer(address, "auth/enable", json!({}));
    let backend = location([address]).backend(env);
    let error = backend.get("key").await.unwrap_err();
    assert!(error.to_string().contains("denies this node access"), "{error}");
    let registry = Registry::new(env, backend);
    await_health(env, &registry, Some(RegistryFaultKind::Denied)).await;
}
