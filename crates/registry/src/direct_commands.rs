//! Puts the commands that go straight to the registry into the access log.
//!
//! No node sees those, and none may be running. So each command adds itself to a short history in the registry once it has
//! succeeded. A controller logs the entries as they come, and all that it finds there when it starts.

use std::convert::Infallible;

use anabranch_model::{Result, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{Record, Registry, Swap};

const KEPT_COMMANDS: usize = 100;
const MAX_TEXT_BYTES: usize = 1 << 10;
const KEY: &str = "latest";

/// Whoever can run it has a node's certificate, so its word on who they are is taken.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DirectCommand {
    at: Timestamp,
    request: String,
    user: String,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct DirectCommands(Vec<DirectCommand>);

impl Record for DirectCommands {
    const FOLDER: &str = "direct-commands/";
    type Key = str;
}

impl Registry {
    /// Waits for the registry for as long as it takes.
    pub async fn record_command(&self, request: &str, user: &str) -> Result<()> {
        let [request, user] =
            [request, user].map(|it| it[..it.floor_char_boundary(MAX_TEXT_BYTES)].to_owned());
        let command = DirectCommand { at: self.env.wall_clock(), request, user };
        loop {
            let found = self.get_patiently::<DirectCommands>(KEY).await?;
            let (history, revision) = found.map(|it| (it.value, it.revision)).unzip();
            let DirectCommands(mut history) = history.unwrap_or_default();
            if history.contains(&command) {
                return Ok(());
            }
            history.push(command.clone());
            history.drain(..history.len().saturating_sub(KEPT_COMMANDS));
            if let Swap::Written(_) = self.swap(KEY, revision, &DirectCommands(history)).await? {
                return Ok(());
            }
        }
    }

    pub async fn log_direct_commands(self) -> Infallible {
        let (mut records, mut logged) = (self.follow_one::<DirectCommands>(KEY), Vec::new());
        loop {
            let history = records.next().await.only().map(|it| it.value.0.clone()).unwrap_or_default();
            for DirectCommand { at, request, user } in history.iter().filter(|it| !logged.contains(*it)) {
                let unix_time = at.since(Timestamp(0)).as_secs();
                tracing::info!(target: "access", user, unix_time, request, "done at the registry");
            }
            logged = history;
        }
    }
}
