//! A site, and the commands that an operator gives it.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anabranch_processes::{Cluster, Plan, Process, Role};
use anyhow::{Result, ensure};
use tempfile::TempDir;

const BINARY: &str = env!("CARGO_BIN_EXE_anabranch");

/// It holds the backups, and outlives every site.
pub struct Desk {
    pub folder: TempDir,
    is_secure: bool,
}

pub struct Site {
    pub cluster: Cluster,
    desk: PathBuf,
    _folder: TempDir,
}

impl Desk {
    pub fn new(is_secure: bool) -> Result<Self> {
        Ok(Self { folder: TempDir::new()?, is_secure })
    }

    pub fn path(&self, name: &str) -> String {
        self.folder.path().join(name).display().to_string()
    }

    /// With a stream `payments`, in which `till-7` has stored the numbers up to 1,000.
    pub fn first_site(&self) -> Result<Site> {
        let site = self.site(|plan| plan)?;
        site.run("anabranch stream create payments --segments 3; seq 1000 | anabranch write payments --writer till-7")?;
        Ok(site)
    }

    /// Its nodes wait for a restore. `storage` is a folder on this desk.
    pub fn waiting_site(&self, hosts: usize, storage: &str) -> Result<Site> {
        self.site(|plan| Plan { hosts, skips_init: true, long_term: Some(self.path(storage)), ..plan })
    }

    pub fn site(&self, change: impl FnOnce(Plan) -> Plan) -> Result<Site> {
        let folder = TempDir::new()?;
        let plan = Plan { secure: self.is_secure, ..Plan::new(BINARY, folder.path()) };
        let cluster = change(plan).flag(Role::LogServer, "--budget=256MiB").start()?;
        Ok(Site { cluster, desk: self.folder.path().into(), _folder: folder })
    }

    /// The first of a backup's objects of events.
    pub fn an_object_in(&self, location: &str) -> Result<PathBuf> {
        let mut path = PathBuf::from(self.path(location));
        for prefix in ["cluster-", "container-", "stream-", "0"] {
            let entries = fs::read_dir(&path)?
                .flatten()
                .filter(|it| it.file_name().to_string_lossy().starts_with(prefix));
            path = entries.map(|it| it.path()).min().expect("the backup has an object");
        }
        Ok(path)
    }
}

impl Site {
    /// A shell on the desk, in which `anabranch` talks to this site. In a secure one it has `ops.token`, once that exists.
    pub fn shell(&self, script: &str) -> Command {
        let (mut shell, launcher) = (Command::new("bash"), &self.cluster.launcher);
        let path = format!("{}:{}", Path::new(BINARY).with_file_name("").display(), env!("PATH"));
        shell.args(["-euo", "pipefail", "-c", script]).current_dir(&self.desk).env("PATH", path);
        shell.env("ANABRANCH_CONNECT", self.cluster.hosts());
        shell.envs([("NEW_REGISTRY", &launcher.registry), ("NEW_STORAGE", &launcher.long_term)]);
        shell.envs([("BACKUPS", "backups"), ("STANDBY", "standby"), ("WAY_BACK", "way-back")]);
        shell.envs(self.cluster.certs.as_ref().map(|it| ("ANABRANCH_CERTS", it)));
        shell.envs(
            Some(self.desk.join("ops.token")).filter(|it| it.exists()).map(|it| ("ANABRANCH_TOKEN_FILE", it)),
        );
        shell
    }

    /// Gives stdout, or else stderr as the error.
    pub fn run(&self, script: &str) -> Result<String> {
        let output = self.shell(script).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?.trim_end().into())
    }

    #[track_caller]
    pub fn refuses(&self, script: &str, saying: &str) {
        let said = self.run(script).expect_err(script).to_string();
        assert!(said.contains(saying), "{said}");
    }

    /// Its stderr goes to `background.log`.
    pub fn start(&self, command: &str) -> Result<Process> {
        let mut shell = self.shell(&format!("exec {} 2>background.log", command.trim_end()));
        shell.stdout(Stdio::null());
        Process::start(shell)
    }

    /// Requires that `payments` has each number from 1 on once, and gives the last.
    pub fn payments(&self) -> Result<usize> {
        let numbers = self.run("anabranch read payments | sort -n")?;
        assert!(numbers.lines().zip(1..).all(|(line, number)| line == number.to_string()), "{numbers}");
        Ok(numbers.lines().count())
    }
}
