//! A scenario's own requests, for when it matters exactly what is sent, and when. The payload of each event is a tag.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::LazyLock;
use std::time::Duration;

use anabranch_client::{
    Client, Credentials, Error, Grant, Principal, ReadOptions, Right, Secret, Settings, Stream,
    StreamSettings,
};
use anabranch_platform::Env;
use anyhow::Result;
use tokio::runtime::{Builder, Runtime};

use super::rig::Rig;
use crate::load::{STALLED_AFTER, implied};
use crate::record::{Claim, Claimant, Fact};

/// Of each tag. They have as many keys, so that every segment gets some.
pub const EVENTS: u64 = 60;
/// For a request that the cluster is free to leave unanswered.
pub const A_WHILE: Duration = Duration::from_secs(10);

/// It has a thread, so that clients go on while the scenario does something else.
pub static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_multi_thread().worker_threads(1).enable_all().build().expect("it needs only a thread")
});

pub fn within<T>(limit: Duration, work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    let result = RUNTIME.block_on(async { tokio::time::timeout(limit, work).await });
    result.unwrap_or_else(|_| Err(Error::Interrupted(format!("no end in {limit:?}"))))
}

pub async fn write(stream: Stream, tag: &str) -> Result<(), Error> {
    let mut writer = stream.writer();
    for key in 0..EVENTS {
        writer.write(key.to_le_bytes(), tag).await?;
    }
    writer.flush().await
}

/// What an answer says of the so many events that have this tag.
pub fn claim<T>(tag: String, answer: &Result<T, Error>, events: u64) -> (String, Claim) {
    let words = format!("the write of {tag} gave {:?}", answer.as_ref().map(drop));
    (tag, Claim { by: Claimant::Probe, stored: implied(answer, events), words })
}

/// How many events of each tag there are. Without a cut, this is what a follower gets until it has waited a while.
fn count(stream: &Stream) -> Result<BTreeMap<String, u64>, Error> {
    let until = within(A_WHILE, stream.tail()).ok();
    let (has_cut, mut found) = (until.is_some(), BTreeMap::new());
    let mut reader = within(A_WHILE, stream.reader(ReadOptions { until, ..ReadOptions::default() }))?;
    loop {
        match within(A_WHILE, reader.next_batch()) {
            Ok(Some(events)) => {
                for event in events {
                    *found.entry(String::from_utf8_lossy(event.payload()).into()).or_default() += 1;
                }
            }
            Err(error) if has_cut || found.is_empty() => return Err(error),
            Ok(None) | Err(_) => return Ok(found),
        }
    }
}

/// One stream, and what the store has said of each tag that was written to it.
pub struct Tags {
    pub name: String,
    claims: Vec<(String, Claim)>,
}

impl Tags {
    pub fn create(rig: &Rig, name: &str) -> Result<Self> {
        rig.create(&rig.client()?, name, 6)?;
        Ok(Self { name: name.into(), claims: Vec::new() })
    }

    pub fn must_write(&mut self, rig: &Rig, tag: &str) -> Result<()> {
        rig.must("a write", async { write(self.open(rig).await?, tag).await })?;
        self.add(tag, &Ok(()));
        Ok(())
    }

    /// The store may turn it down.
    pub fn try_to_write(&mut self, rig: &Rig, tag: &str) {
        let answer = within(A_WHILE, async { write(self.open(rig).await?, tag).await });
        rig.storm.say(format!("  the write of {tag} gave {answer:?}"));
        self.add(tag, &answer);
    }

    fn add(&mut self, tag: &str, answer: &Result<(), Error>) {
        self.claims.push(claim(tag.into(), answer, EVENTS));
    }

    /// The store may turn this down too, but must not mislead the reader. Tells whether it could be read.
    pub fn try_to_read(&self, rig: &Rig) -> bool {
        let found = within(A_WHILE, self.open(rig)).and_then(|stream| count(&stream));
        rig.storm.say(format!("  a read of {} gave {found:?}", self.name));
        let Ok(found) = found else { return false };
        for (tag, claim) in &self.claims {
            rig.recorder()
                .add(Fact::Claimed { claim: claim.clone(), found: found.get(tag).copied().unwrap_or(0) });
        }
        true
    }

    pub fn must_read(&self, rig: &Rig) -> Result<()> {
        rig.must("a cut", async { self.open(rig).await?.tail().await })?;
        if self.try_to_read(rig) { Ok(()) } else { rig.stalled(format!("a read of {}", self.name)) }
    }

    /// With a new client, which remembers nothing of what the cluster was before.
    async fn open(&self, rig: &Rig<'_>) -> Result<Stream, Error> {
        rig.connect(None, None, Settings::default()).await?.stream(&self.name).await
    }
}

impl Rig<'_> {
    /// Ends the scenario if the work fails or hangs.
    pub fn must<T>(&self, what: &str, work: impl Future<Output = Result<T, Error>>) -> Result<T> {
        within(STALLED_AFTER, work).or_else(|error| self.stalled(format!("{what}: {error}")))
    }

    /// Reads the stream to its end, and holds it to what was said of each tag.
    pub fn judge(&self, stream: &Stream, claims: impl IntoIterator<Item = (String, Claim)>) -> Result<()> {
        self.must("a cut", stream.tail())?;
        let found = count(stream).or_else(|error| self.stalled(format!("a read: {error}")))?;
        for (tag, claim) in claims {
            self.recorder().add(Fact::Claimed { claim, found: found.get(&tag).copied().unwrap_or(0) });
        }
        Ok(())
    }

    /// A client with no deadlines. By default it may come in by any host, and is an administrator.
    pub async fn connect(
        &self,
        host: Option<usize>,
        token: Option<&Secret>,
        settings: Settings,
    ) -> Result<Client, Error> {
        let access = self.storm.load.access();
        let administrator = access.token_file.as_deref().map(Credentials::read_token).transpose()?;
        let credentials = access.ca.as_ref().zip(token.cloned().or(administrator));
        let credentials = credentials.map(|(ca, token)| Credentials::new(ca, token)).transpose()?;
        let hosts = match host {
            Some(host) => vec![self.storm.cluster.addresses(host)[0].parse()?],
            None => access.hosts.clone(),
        };
        Client::connect_with(&Env::real(), &hosts, Settings { credentials, call_deadline: None, ..settings })
            .await
    }

    pub fn client(&self) -> Result<Client> {
        self.must("connecting", self.connect(None, None, Settings::default()))
    }

    pub fn client_at(&self, host: usize, token: Option<&Secret>) -> Result<Client> {
        self.must("connecting", self.connect(Some(host), token, Settings::default()))
    }

    pub fn create(&self, client: &Client, name: &str, segments: u32) -> Result<Stream> {
        self.must("creating a stream", client.create_stream(name, segments, StreamSettings::default()))
    }

    pub fn mint(&self, client: &str, right: Right, prefix: &str) -> Result<Secret> {
        let principal =
            Principal { client: client.parse()?, grants: vec![Grant { right, prefix: prefix.into() }] };
        self.must("making a token", self.client()?.create_token(principal))
    }

    /// `curl`, for a path at a node.
    pub fn curl(&self, node: usize, path: &str, token: Option<&Secret>) -> Command {
        let (mut curl, ca) = (Command::new("curl"), &self.storm.load.access().ca);
        curl.args(["-s", "--noproxy", "*"])
            .args(ca.iter().flat_map(|ca| ["--cacert".as_ref(), ca.as_os_str()]));
        curl.args(token.iter().flat_map(|token| ["--oauth2-bearer".into(), token.reveal().to_string()]));
        let scheme = if ca.is_some() { "https" } else { "http" };
        curl.arg(format!("{scheme}://{}{path}", self.storm.cluster.addresses(node)[1]));
        curl
    }

    /// 0 if there is no answer.
    pub fn http_status(&self, node: usize, path: &str, token: Option<&Secret>) -> u16 {
        let mut curl = self.curl(node, path, token);
        let output = curl.args(["-m", "30", "-o", "/dev/null", "-w", "%{http_code}"]).output();
        output.ok().and_then(|output| String::from_utf8(output.stdout).ok()?.parse().ok()).unwrap_or(0)
    }

    /// The node with this name.
    pub fn named(&self, name: &str) -> usize {
        self.storm.cluster.nodes.iter().position(|node| node.name == name).expect("the audit named them all")
    }
}
