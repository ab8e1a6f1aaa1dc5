//! `anabranch cut`.

use anabranch_model::{StreamName, Token};
use anyhow::Result;
use clap::Args;
use futures::future::try_join_all;
use serde_json::json;

use crate::connection::ClientArgs;

#[derive(Args)]
#[command(
    after_help = "A cut includes all that has been acknowledged, and splits no transaction, even across streams.
Give it to `anabranch read` as --from or --until, for any of its streams."
)]
pub struct Settings {
    #[arg(required = true)]
    streams: Vec<StreamName>,

    #[command(flatten)]
    client: ClientArgs,
}

pub fn run(settings: &Settings) -> Result<()> {
    settings.client.run(async |_, client, output| {
        let streams = try_join_all(settings.streams.iter().map(|name| client.stream(name.as_str()))).await?;
        let token = Token(client.cut(&streams.iter().collect::<Vec<_>>()).await?);
        output.show(&json!({ "cut": token.to_string(), "positions": token.0.positions }), &token)
    })
}
