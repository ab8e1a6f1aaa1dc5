//! A secure cluster that becomes read-only while it runs.

use anabranch_client::Error;
use anabranch_platform::Backoff;
use anabranch_registry::Location;
use anabranch_registry::records::Salvage;
use anabranch_wire::calls::control::ControlCall;
use anabranch_wire::rpc::Service;
use anyhow::Result;

use crate::security::cases::{Holder, Scene};
use crate::security::rig::{AN_HOUR, Rig};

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
fn a_read_only_cluster_refuses_every_change_even_to_root() -> Result<()> {
    Rig::secure(async |rig| {
        let scene = Scene::set(rig).await?;
        let (mut writer, mut transaction) = (scene.stream.writer(), rig.root.begin(AN_HOUR).await?);
        writer.write("key", "kept").await?;
        writer.flush().await?;
        let root = Holder::Root.token(rig).await?;

        let registry: Location = rig.cluster.launcher.registry.parse()?;
        let salvage = Salvage { evidence: "a test".into(), may_deliver_orders: false };
        salvage.declare(&registry.connect(&rig.env.with_tls(rig.certs.clone()))).await?;
        let mut backoff = Backoff::default();
        loop {
            let status = rig.root.status().await?;
            let reports = Vec::from_iter(status.hosts.iter().flat_map(|it| &it.containers));
            // Only a read-only owner reports its merges.
            let owners = reports.iter().filter(|it| it.merges.is_some()).count();
            if status.read_only.is_some() && owners + 1 == status.logs.len() {
                break;
            }
            backoff.wait(&rig.env).await;
        }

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
