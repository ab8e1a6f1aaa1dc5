//! The certificates of a secure run.

use std::fs;
use std::path::{Path, PathBuf};

use anabranch_platform::Env;
use anabranch_tls::{CERTIFICATE_FILE, NodeCerts};
use anyhow::{Context, Result, bail};

use crate::store::{self, Address, Entrance, Secret};

#[derive(Clone)]
pub struct MachineCerts {
    pub node: NodeCerts,
    /// What a node takes as `--certs`.
    pub folder: PathBuf,
}

impl MachineCerts {
    pub fn load(folder: PathBuf) -> Result<Self> {
        Ok(Self { node: NodeCerts::load(&folder)?, folder })
    }

    /// Finds those of `machine`, or of any, in a folder that `anabranch certs` has made.
    pub fn find(folder: &Path, machine: Option<&str>) -> Result<Self> {
        let entries = fs::read_dir(folder).with_context(|| format!("cannot read {}", folder.display()))?;
        let folders = entries.flatten().map(|entry| entry.path()).chain([folder.into()]);
        for candidate in folders.filter(|it| it.join(CERTIFICATE_FILE).exists()) {
            let certs = Self::load(std::path::absolute(candidate)?)?;
            if machine.is_none_or(|machine| certs.node.names(machine)) {
                return Ok(certs);
            }
        }
        let (folder, machine) = (folder.display(), machine.unwrap_or("any machine"));
        bail!("{folder} has no certificate for {machine}; `anabranch certs {folder} MACHINE...` makes them")
    }

    /// Makes a token for the load, once the cluster answers.
    pub async fn create_token(&self, hosts: &[Address]) -> Result<Secret> {
        let as_node = Entrance { hosts: hosts.into(), credentials: Some(self.node.credentials()) };
        Ok(store::create_token(&store::connect(&Env::real(), &as_node).await?).await?)
    }
}
