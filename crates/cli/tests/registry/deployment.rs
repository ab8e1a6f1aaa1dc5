//! A running registry of either kind.

use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::Result;
use anabranch_platform::{Backoff, Env};
use anabranch_processes::{Etcd, Port, Process};
use anabranch_registry::{Backend, Location, Revision, Swap};
use bytes::Bytes;
use tempfile::TempDir;

const HUNG_AFTER: Duration = Duration::from_secs(300);

pub struct Deployment {
    pub env: Env,
    pub location: String,
    servers: Servers,
    _folder: TempDir,
}

enum Servers {
    Embedded { process: Process, _port: Port },
    Etcd(Etcd),
}

impl Deployment {
    pub fn embedded() -> Self {
        let (folder, port) = (TempDir::new().unwrap(), Port::reserve().unwrap());
        let mut command = Command::new(env!("CARGO_BIN_EXE_anabranch"));
        command.args(["registry", "--listen", port.address().as_str(), "--data-dir"]).arg(folder.path());
        let mut process = Process::start_node(command).unwrap();
        let location = process.listening().unwrap().to_string();
        Self {
            env: Env::real(),
            location,
            servers: Servers::Embedded { process, _port: port },
            _folder: folder,
        }
    }

    pub fn etcd() -> Self {
        let folder = TempDir::new().unwrap();
        let etcd = Etcd::start(folder.path()).unwrap();
        Self { env: Env::real(), location: etcd.location(), servers: Servers::Etcd(etcd), _folder: folder }
    }

    pub async fn within_reason(mut self, test: impl AsyncFnOnce(&mut Self)) {
        self.env.clone().timeout(HUNG_AFTER, test(&mut self)).await.expect("the test hung");
    }

    pub fn connect(&self) -> Arc<dyn Backend> {
        self.location.parse::<Location>().unwrap().backend(&self.env)
    }

    pub fn cluster(&mut self) -> &mut Etcd {
        let Servers::Etcd(etcd) = &mut self.servers else { panic!("the embedded registry has no members") };
        etcd
    }

    pub fn for_each_process(&mut self, act: impl Fn(&mut Process) -> anyhow::Result<()>) {
        match &mut self.servers {
            Servers::Embedded { process, .. } => act(process).unwrap(),
            Servers::Etcd(etcd) => (0..Etcd::MEMBERS).for_each(|index| act(etcd.member(index)).unwrap()),
        }
    }
}

/// Tries again until the outcome is known.
pub async fn settle<T, F: Future<Output = Result<T>>>(env: &Env, attempt: impl Fn() -> F) -> T {
    let mut backoff = Backoff::default();
    loop {
        match attempt().await {
            Ok(outcome) => return outcome,
            Err(error) => assert!(!error.is_refusal(), "{error}"),
        }
        backoff.wait(env).await;
    }
}

/// Writes or deletes a key that no one else is writing, and gives a revision that includes the change.
pub async fn set(env: &Env, backend: &dyn Backend, key: &str, value: Option<&str>) -> Revision {
    let expected = settle(env, || backend.get(key)).await.map(|found| found.revision);
    let value = value.map(|value| Bytes::from(value.to_owned()));
    match settle(env, || backend.swap(key, expected, value.clone())).await {
        Swap::Written(revision) => revision,
        Swap::Conflict(found) => {
            assert_eq!(found.as_ref().map(|found| &found.value), value.as_ref(), "only with itself");
            match found {
                Some(found) => found.revision,
                None => settle(env, || backend.list(key)).await.revision,
            }
        }
    }
}
