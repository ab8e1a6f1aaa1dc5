//! The part of `anabranch status` that shows who runs which release.

use std::collections::BTreeSet;

use anabranch_client::Releases;
use serde_json::{Value, json};

use crate::output::{joined, table};

/// So many of a release's nodes, and of its clients, are named. `--json` has them all.
const MAX_NAMED: usize = 5;

fn is_finalised(releases: &Releases) -> bool {
    releases.nodes.iter().all(|node| node.build.level <= releases.level)
}

pub fn json(releases: &Releases) -> Value {
    let nodes = releases.nodes.iter().map(
        |it| json!({ "role": it.role.to_string(), "name": it.name, "release": it.build.release.to_string() }),
    );
    let clients = releases.clients.iter().map(
        |it| json!({ "client": it.client, "release": it.release.to_string(), "connections": it.connections }),
    );
    json!({
        "finalised": is_finalised(releases),
        "nodes": Vec::from_iter(nodes),
        "clients": Vec::from_iter(clients),
        "unanswered": releases.unanswered,
    })
}

pub fn text(releases @ Releases { nodes, clients, unanswered, .. }: &Releases) -> String {
    let all = nodes.iter().map(|it| it.build.release).chain(clients.iter().map(|it| it.release));
    let all = BTreeSet::from_iter(all);
    let rows = all.iter().map(|&release| {
        let nodes =
            Vec::from_iter(nodes.iter().filter(|it| it.build.release == release).map(|it| it.name.as_str()));
        let clients = || clients.iter().filter(|it| it.release == release);
        let names = Vec::from_iter(clients().filter_map(|it| Some(it.client.as_ref()?.as_str())));
        let connections: u64 = clients().map(|it| it.connections).sum();
        let [node_names, names] =
            [&nodes, &names].map(|it| if all.len() > 1 { some_of(it) } else { String::new() });
        format!("{release}\t{}{node_names}\t{connections}{names}", nodes.len())
    });
    let mut text = table("RELEASE\tNODES\tCLIENT CONNECTIONS", rows);
    if !unanswered.is_empty() {
        text += &format!("\nThe clients of {} are not counted.", joined(unanswered, ", "));
    }
    if !is_finalised(releases) {
        text += "\nThe upgrade can be rolled back. Once every node runs the new release, end it with \
                 `anabranch upgrade --finalise`.";
    }
    text
}

fn some_of(names: &[&str]) -> String {
    let more = if names.len() > MAX_NAMED { ", ..." } else { "" };
    if names.is_empty() {
        String::new()
    } else {
        format!(" ({}{more})", joined(names.iter().take(MAX_NAMED), ", "))
    }
}
