//! Clients whose token is replaced, or expires, while they run.

use std::fs;
use std::io::Write as _;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

use anabranch_client::{Credentials, Error, Grant, Principal, Right, Secret, Sequence, Writer};
use anabranch_model::{CallerId, Event, WriterId};
use anabranch_platform::Env;
use anabranch_processes::runbook;
use anabranch_tls::CA_FILE;
use anabranch_wire::calls::events::{Append, GetRoutes, Outcome, Sequenced, Source, Write};
use anabranch_wire::datagram::{Datagram, DatagramId};
use anabranch_wire::rpc::{Peer, PeerSettings};
use anyhow::{Result, bail};

use crate::security::datagrams::exchange;
use crate::security::rig::{AN_HOUR, BINARY, Rig, connect, contents};

const WRITE: &[(Right, &str)] = &[(Right::Write, "payments")];
const PACE: Duration = Duration::from_millis(5);

/// Gives the file, and a process of its own that follows it.
fn following_a_file(rig: &Rig, token: &Secret) -> Result<(PathBuf, Env)> {
    let file = rig.cluster.launcher.folder.join("tills.token");
    fs::write(&file, token.reveal())?;
    let credentials = Credentials::with_token_file(rig.cluster.certs.as_ref().unwrap().join(CA_FILE), &file)?;
    Ok((file, Env::real().with_tls(Some(credentials))))
}

/// A terminal that writes the numbers from 0.
struct Till {
    env: Env,
    writer: Writer,
    written: usize,
}

impl Till {
    async fn open(rig: &Rig, env: Env) -> Result<Self> {
        rig.stream("payments").await?;
        let writer = connect(&env, &rig.hosts()).await?.stream("payments").await?.writer();
        Ok(Self { env, writer, written: 0 })
    }

    async fn write(&mut self, events: usize) -> Result<(), Error> {
        for _ in 0..events {
            self.writer.write("card", self.written.to_string()).await?.await?;
            self.written += 1;
            self.env.sleep(PACE).await;
        }
        Ok(())
    }

    fn count(&self, what: &str) -> u64 {
        self.env.metrics().counts().get(what).copied().unwrap_or(0)
    }

    async fn assert_all_stored_once(&self, rig: &Rig) -> Result<()> {
        assert_eq!(
            contents(&rig.root, "payments").await?,
            Vec::from_iter((0..self.written).map(|it| it.to_string()))
        );
        Ok(())
    }
}

#[test]
fn a_writer_and_the_command_go_on_through_the_runbooks_replacement_of_their_token() -> Result<()> {
    Rig::secure(async |rig| {
        let (file, env) = following_a_file(rig, &rig.token("tills", WRITE).await?)?;
        let mut till = Till::open(rig, env).await?;
        rig.stream("payments-by-hand").await?;
        let mut command = Command::new(BINARY);
        command
            .args(["write", "payments-by-hand", "--connect", &rig.cluster.hosts(), "--token-file"])
            .arg(&file);
        command.arg("--ca").arg(rig.cluster.certs.as_ref().unwrap().join(CA_FILE));
        let mut command = command.stdin(Stdio::piped()).spawn()?;
        let [replace] = runbook::blocks("Replacing a token")?;
        for round in 0..3 {
            writeln!(command.stdin.as_ref().unwrap(), "{round}")?;
            while contents(&rig.root, "payments-by-hand").await?.len() <= round {
                assert_eq!(command.try_wait()?, None);
            }
            till.write(50).await?;
            runbook::run(&mut rig.shell(&replace), |_, _| bail!("it needs no other machine"))?;
        }
        drop(command.stdin.take());
        assert!(command.wait()?.success());
        let states = rig
            .root
            .tokens()
            .await?
            .into_iter()
            .map(|it| (it.revoked, it.expires.map(|end| end.since(it.created))));
        assert_eq!(
            Vec::from_iter(states.filter(|(revoked, _)| !revoked)),
            [(false, Some(90 * 24 * AN_HOUR))]
        );
        till.assert_all_stored_once(rig).await
    })
}

#[test]
fn a_file_that_is_half_written_or_holds_a_bad_token_is_reported_and_the_old_token_stays_in_use() -> Result<()>
{
    Rig::secure(async |rig| {
        let [first, revoked, next] = [
            rig.token("tills", WRITE).await?,
            rig.token("tills", WRITE).await?,
            rig.token("tills", WRITE).await?,
        ];
        rig.root.revoke_token(revoked.hash().id()).await?;
        let (file, env) = following_a_file(rig, &first)?;
        let mut till = Till::open(rig, env).await?;
        let others =
            [Secret::draw(), revoked, rig.token("another-client", WRITE).await?].map(|it| it.reveal());
        for contents in [None, Some(""), Some(&next.reveal()[..40])]
            .into_iter()
            .chain(others.iter().map(|it| Some(&**it)))
        {
            let reports = till.count("token_file_unusable");
            contents.map_or_else(|| fs::remove_file(&file), |text| fs::write(&file, text))?;
            // An empty file and half a token are one complaint.
            while till.count("token_file_unusable") == reports && contents.is_none_or(|it| it.len() != 40) {
                assert!(till.written < 3000, "{contents:?} was not reported");
                till.write(1).await?;
            }
        }
        fs::write(&file, format!("\u{feff}{}\r\n", next.reveal()))?;
        till.write(500).await?;
        let unanswered = till.count("datagram_unanswered");
        rig.root.revoke_token(first.hash().id()).await?;
        till.write(50).await?;
        assert_eq!(till.count("datagram_unanswered"), unanswered, "its ticket was still the old token's");
        till.assert_all_stored_once(rig).await
    })
}

/// A container keeps an anonymous writer's mark under a token.
#[test]
fn a_write_that_is_sent_again_under_a_later_token_is_not_stored_twice_by_a_connection_or_a_datagram()
-> Result<()> {
    Rig::secure(async |rig| {
        let mut token = rig.token("tills", WRITE).await?;
        let (file, env) = following_a_file(rig, &token)?;
        let segment = rig.stream("payments").await?.describe().await?.segments[0].segment;
        let (stamp, one) = (env.wall_clock(), Sequence(1));
        let events = [Event::encode(&mut Default::default(), b"card", b"once", stamp)?.encoded().clone()];
        let source = Source::Writer(Sequenced {
            writer: WriterId::Anonymous([1; 16]),
            previous: Sequence(0),
            acknowledged: Sequence(0),
            first: one,
            last: one,
            oldest_stamp: stamp,
            newest_stamp: stamp,
            opening: None,
        });
        let (container, bytes) = (segment.container, events[0].len() as u32);
        let appends =
            vec![Append { container, segment: segment.id, bytes, source, caller: CallerId::default() }];
        for is_first in [true, false, false] {
            let peer =
                Peer::new(&env, rig.hosts().remove(0), PeerSettings { cluster: None, rpc_timeout: AN_HOUR });
            while peer.call(&GetRoutes).await.is_err_and(|error| !error.is_refusal()) {}
            let (written, _) = peer
                .call_with(
                    &Write { appends: appends.clone(), no_relay: false, from_relay: false, max_defer_ms: 0 },
                    &events,
                )
                .await?;
            assert!(
                matches!(written.outcomes[..], [Outcome::Mark(mark)] if mark.stored == is_first),
                "{written:?}"
            );
            let (id, cluster) = (DatagramId(env.random()), rig.root.cluster());
            let write = Datagram::Write { id, cluster, known_routes: u64::MAX, appends: appends.clone() };
            let written = exchange(rig, &peer, container, &write.encode(&events).unwrap()).await?.written;
            assert!(matches!(written.outcomes[..], [Outcome::Mark(mark)] if !mark.stored), "{written:?}");

            let former = std::mem::replace(&mut token, rig.token("tills", WRITE).await?);
            fs::write(&file, token.reveal())?;
            rig.root.revoke_token(former.hash().id()).await?;
        }
        assert_eq!(contents(&rig.root, "payments").await?, ["once"]);
        Ok(())
    })
}

#[test]
fn a_token_that_expires_stops_its_writer_and_ends_its_open_connections() -> Result<()> {
    Rig::secure(async |rig| {
        let grants = vec![Grant { right: Right::Admin, prefix: "payments".into() }];
        let principal = Principal { client: "tills".parse()?, grants };
        let token = rig.root.create_token_for(principal, Some(Duration::from_secs(10))).await?;
        let expires = rig.root.tokens().await?[0].expires.unwrap();
        let mut till = Till::open(rig, rig.bearing(&token)).await?;
        let stream = connect(&till.env, &rig.hosts())
            .await?
            .create_stream("payments-quiet", 1, Default::default())
            .await?;
        let mut reader = stream.reader(Default::default()).await?;
        let write = async {
            loop {
                let began = till.env.wall_clock();
                match till.write(1).await {
                    Ok(()) => assert!(began < expires, "a write was taken after the token had expired"),
                    Err(error) => return error,
                }
            }
        };
        let (refusal, read) =
            tokio::join!(write, rig.env.timeout(Duration::from_secs(120), reader.next_batch()));
        for error in
            [refusal, read.expect("the reader was left alone").expect_err("nothing was written there")]
        {
            assert!(error.to_string().contains("has expired") && rig.env.wall_clock() >= expires, "{error}");
        }
        Ok(())
    })
}

/// The leader may deny a revoked token before the host has heard of that. A token with fewer rights shows the same every time.
#[test]
fn a_call_that_is_denied_for_a_replaced_token_goes_again_with_the_new_one() -> Result<()> {
    Rig::secure(async |rig| {
        let (file, env) = following_a_file(rig, &rig.token("tills", WRITE).await?)?;
        rig.stream("refunds").await?;
        let client = connect(&env, &rig.hosts()).await?;
        assert!(matches!(client.stream("refunds").await, Err(Error::Denied(_))));
        fs::write(&file, rig.token("tills", &[(Right::Write, "refunds")]).await?.reveal())?;
        // The file is read at most once in this time.
        env.sleep(Duration::from_secs(1)).await;
        client.stream("refunds").await?;
        Ok(())
    })
}
