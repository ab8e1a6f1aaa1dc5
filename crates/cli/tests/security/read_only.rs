//! A secure cluster that becomes read-only while it runs.

use std::process::Command;

use anabranch_client::{Error, Right};
use anabranch_platform::Backoff;
use anabranch_registry::Location;
use anabranch_registry::records::Salvage;
use anabranch_wire::calls::control::ControlCall;
use anabranch_wire::rpc::Service;
use anyhow::Result;

use crate::security::cases::{Holder, Scene};
use crate::security::rig::{AN_HOUR, BINARY, Rig};

/// They change nothing.
const QUESTIONS: &[&str] = &[
    "DescribeStream",
    "GetAcceptedLosses",
    "GetAncestors",
    "GetCheckedStatus",
    "GetBase",
    "GetHead",
    "GetMap",
    "GetPending",
    "GetSegments",
    "GetStatus",
    "GetSuccessors",
    "GetUsage",
    "ListGroups",
    "ListStreams",
    "NewRequestId",
    "OpenStream",
    "OpenTopic",
];

#[test]
fn a_read_only_cluster_refuses_every_change_even_to_root_and_a_reader_can_salvage_it() -> Result<()> {
    Rig::secure(async |rig| {
        let scene = Scene::set(rig).await?;
        let (mut writer, mut transaction) = (scene.stream.writer(), rig.root.begin(AN_HOUR).await?);
        writer.write("key", "kept").await?;
        writer.flush().await?;
        let (root, reader) =
            (Holder::Root.token(rig).await?, rig.token("ann", &[(Right::Read, "pay")]).await?);

        let registry: Location = rig.cluster.launcher.registry.parse()?;
        let salvage = Salvage { evidence: "a test".into(), may_deliver_orders: false };
        salvage.declare(&registry.connect(&rig.env.with_tls(rig.certs.clone()))).await?;
        let mut backoff = Backoff::default();
        while rig.root.status().await?.read_only.is_none() {
            backoff.wait(&rig.env).await;
        }
        // It is refused until the segment's container has a read-only owner.
        let printed = loop {
            let mut command = Command::new(BINARY);
            command.args(["salvage", "payments", "--connect", &rig.cluster.hosts()]);
            command.env("ANABRANCH_TOKEN", reader.reveal());
            let ca = rig.cluster.certs.as_ref().expect("the cluster is secure").join(anabranch_tls::CA_FILE);
            let output = command.env("ANABRANCH_CA", ca).output()?;
            let complaint = String::from_utf8_lossy(&output.stderr);
            if output.status.success() {
                break String::from_utf8(output.stdout)?;
            }
            assert!(complaint.contains("is not read-only"), "{complaint}");
            backoff.wait(&rig.env).await;
        };
        assert_eq!(printed.matches("kept").count(), 1, "{printed}");

        let write = async { writer.write("key", "refused").await?.await };
        assert!(write.await.is_err(), "an event was acknowledged");
        transaction.write(&scene.stream, "key", "refused").await.ok();
        assert!(transaction.flush().await.is_err(), "a transaction's event was acknowledged");
        assert!(transaction.commit().await.is_err(), "a commit was acknowledged");
        for (request, holders) in scene.cases() {
            let Some((_, name)) = ControlCall::CALLS.iter().find(|(method, _)| *method == request.method)
            else {
                continue;
            };
            if holders.is_empty() || QUESTIONS.contains(name) {
                continue;
            }
            let answer = loop {
                match request.ask(&rig.bearing(&root), &rig.hosts()[0]).await? {
                    Some(error) if !error.is_refusal() => backoff.wait(&rig.env).await,
                    answer => break answer,
                }
            };
            let is_refused = matches!(answer, Some(Error::Denied(_))) || answer == Some(Salvage::refusal());
            assert!(is_refused, "{name}: {answer:?}");
        }
        Ok(())
    })
}
