//! `anabranch group`.

use anabranch_client::GroupDescription;
use anabranch_model::{GroupName, KeyRange, Token};
use anyhow::Result;
use clap::{Args, Subcommand};
use serde_json::{Value, json};

use crate::connection::ClientArgs;
use crate::output::{joined, size, table};

const HEADING: &str = "GROUP\tSTREAM\tMEMBERS\tLAG";

#[derive(Args)]
pub struct Settings {
    #[command(subcommand)]
    action: Action,

    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Subcommand)]
enum Action {
    /// Lists the reader groups, and how far behind each is
    List,
    /// Shows which member has which keys, and the committed position, which `anabranch read --from` takes
    Describe { group: GroupName },
    /// Forgets a group that has no members, and its position
    Delete { group: GroupName },
}

pub fn run(settings: &Settings) -> Result<()> {
    settings.client.run(async |_, client, output| match &settings.action {
        Action::List => output.list(&client.groups().await?, json, HEADING, row),
        Action::Describe { group } => {
            let group = client.group(group.as_str()).await?;
            output.show(&json(&group), describe(&group))
        }
        Action::Delete { group } => {
            // The store takes a missing group for a repeat. Here it is more likely a typo.
            client.group(group.as_str()).await?;
            client.delete_group(group.as_str()).await?;
            output.confirm(&json!({ "deleted": group }), format!("deleted {group}"))
        }
    })
}

fn row(group: &GroupDescription) -> String {
    format!("{}\t{}\t{}\t{}", group.name, group.stream, group.members.len(), size(group.lag_bytes))
}

fn describe(group: &GroupDescription) -> String {
    let members = group.members.iter().map(|member| {
        let width: u64 = member.ranges.iter().map(|range| range.width()).sum();
        let share = 100.0 * width as f64 / KeyRange::ALL.width() as f64;
        let waiting = if member.waiting { ", waiting for more" } else { "" };
        format!(
            "{}\t{}\t{share:.1}%{waiting}\t{}",
            member.name,
            member.generation,
            joined(&member.ranges, ",")
        )
    });
    let members = table("MEMBER\tGENERATION\tSHARE\tKEYS", members);
    format!("{}\n\n{members}\n\nposition: {}", table(HEADING, [row(group)]), position(group))
}

fn json(group: &GroupDescription) -> Value {
    let mut json = json!(group);
    json["position"] = json!(position(group).to_string());
    json
}

fn position(group: &GroupDescription) -> Token {
    group.position.clone().into()
}
