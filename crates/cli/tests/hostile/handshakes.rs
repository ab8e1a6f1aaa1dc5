//! A flood of TLS handshakes, which takes no token, at each port of each role. The bound itself is counted in the
//! platform's tests.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use anabranch_client::{Right, Secret};
use anabranch_model::Address;
use anabranch_platform::{Socket, TlsLayer};
use anabranch_processes::{Plan, Role};
use anyhow::Result;
use futures::FutureExt;
use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::hostile::bystander::{longest_step, nodes, verdicts};
use crate::security::rig::{AN_HOUR, Rig, connect, contents};

const CONNECTIONS: usize = 2000;
const HANDSHAKES: usize = 10_000;

/// It can be sent again and again, and costs the server a key exchange and a signature each time.
async fn client_hello(rig: &Rig) -> Result<Vec<u8>> {
    let (near, mut far) = tokio::io::duplex(1 << 16);
    let (reader, writer) = tokio::io::split(near);
    let credentials = rig.certs.as_ref().expect("it is secure").credentials_for(Secret::draw());
    drop(credentials.connect(Socket::new(reader, writer), &rig.hosts()[0]).now_or_never());
    let mut hello = Vec::new();
    far.read_to_end(&mut hello).await?;
    Ok(hello)
}

async fn flood(rig: &Rig, port: &Address, hello: &[u8]) -> Result<()> {
    let answered = Cell::new(0);
    let knock = async || {
        let mut socket = rig.env.connect(port).await?;
        socket.writer.write_all(hello).await?;
        socket.reader.read_u8().await
    };
    let keep_knocking = async |_| {
        while answered.get() < HANDSHAKES {
            if let Some(Ok(_)) = rig.env.timeout(Duration::from_secs(10), knock()).await {
                answered.set(answered.get() + 1);
            }
        }
    };
    join_all((0..CONNECTIONS).map(keep_knocking)).await;
    Ok(())
}

#[test]
fn writes_and_commits_go_on_during_a_flood_of_handshakes_at_any_role() -> Result<()> {
    let plan = |plan| Plan { secure: true, http: Some(BTreeMap::new()), ..plan };
    Rig::run(plan, async |rig| {
        rig.root.create_stream("payments", 6, Default::default()).await?;
        rig.root.wait_until_whole(3, |_| {}).await?;
        let env = rig.bearing(&rig.token("ann", &[(Right::Write, "payments")]).await?);
        let client = connect(&env, &rig.hosts()).await?;
        let (stream, hello) = (client.stream("payments").await?, client_hello(rig).await?);
        let (mut writer, mut written) = (stream.writer(), 0usize);
        let mut pay = async || {
            writer.write(format!("card-{written}"), "12.50").await?.await?;
            let mut transaction = client.begin(AN_HOUR).await?;
            transaction.write(&stream, "card", "12.50").await?;
            transaction.commit().await?;
            written += 2;
            Ok(())
        };
        pay().await?;
        let (said_before, host) = (verdicts(rig), nodes(rig, Role::Host).next().expect("there is one"));
        let ports = [host.address.clone(), host.http.clone().expect("it serves HTTP")].into_iter();
        let ports = ports.chain(rig.cluster.addresses(Role::LogServer).pop());
        for port in ports.chain(rig.cluster.addresses(Role::Controller)) {
            let longest = longest_step(rig, flood(rig, &port, &hello), &mut pay).await?;
            println!("a write and a commit took {longest:?} at most during the flood at {port}");
        }
        // A busy machine alone can bring a verdict, so these are only shown.
        verdicts(rig).iter().filter(|it| !said_before.contains(it)).for_each(|line| println!("{line}"));
        assert_eq!(contents(&rig.root, "payments").await?.len(), written);
        Ok(())
    })
}
