//! Holds a folder of `anabranch up` to the security that it last had.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anabranch_registry::{Registry, Security, Tokens};
use anyhow::{Result, ensure};

/// What a folder shows of its last start. Earlier releases kept no record of that.
#[derive(Clone, Copy)]
pub struct LastStart {
    is_known_insecure: bool,
}

impl LastStart {
    /// Each secure start issues the nodes' certificate anew, so this must come first. If the nodes have started twice
    /// since that was issued, the last time was without it.
    pub fn of(folder: &Path) -> Self {
        let starts_since_certificate = |node| {
            let issued = fs::metadata(folder.join("certs/localhost/node.pem")).ok()?.modified().ok()?;
            let log = fs::File::open(folder.join(format!("logs/{node}.log"))).ok()?;
            let lines = BufReader::new(log).lines().map_while(Result::ok);
            // These are the words of releases 0.1.0 and 0.2.0, whatever today's nodes say.
            let starts = lines.filter(|line| line.contains("serving HTTP"));
            let times = starts
                .filter_map(|line| line.split([' ', '"']).find_map(|it| humantime::parse_rfc3339(it).ok()));
            Some(times.filter(|time| *time > issued).count())
        };
        // One node may have been restarted after a crash.
        let nodes = ["host-0", "controller-0", "log-server-0"];
        Self { is_known_insecure: nodes.into_iter().all(|node| starts_since_certificate(node) > Some(1)) }
    }

    pub async fn require_same(self, registry: &Registry, folder: &Path, is_secure: bool) -> Result<()> {
        // Every folder that has been secure has an administrator's token.
        let implied = !self.is_known_insecure && !Tokens::list(registry).await?.is_empty();
        ensure!(
            Security::find_or_record(registry, implied).await? == is_secure,
            "the cluster in {} has been run {} --secure. If that was its last start, start it in that way, since after \
             a change whatever a named writer replays is stored again. Otherwise, or to change it, add --change-security",
            folder.display(),
            if is_secure { "without" } else { "with" }
        );
        Ok(())
    }
}

#[test]
fn a_folder_is_not_secure_if_its_nodes_have_started_again_without_a_new_certificate() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let path = |name: &str| folder.path().join(name);
    fs::create_dir_all(path("certs/localhost")).and(fs::create_dir(path("logs")))?;
    let log = r#"2027-01-02T09:17:50.816495Z  INFO anabranch_cli::node: serving HTTP address=127.0.0.1:15374
{"timestamp":"2027-01-04T09:17:56.329264Z","level":"INFO","fields":{"message":"serving HTTP"}}"#;
    for node in ["host-0", "controller-0", "log-server-0"] {
        fs::write(path(&format!("logs/{node}.log")), log)?;
    }
    assert!(!LastStart::of(folder.path()).is_known_insecure);
    for day in [1, 3, 5] {
        let issued = humantime::parse_rfc3339(&format!("2027-01-0{day}T00:00:00Z"))?;
        fs::File::create(path("certs/localhost/node.pem"))?.set_modified(issued)?;
        assert_eq!(LastStart::of(folder.path()).is_known_insecure, day == 1);
    }
    Ok(())
}
