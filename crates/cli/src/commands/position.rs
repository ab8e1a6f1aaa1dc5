//! `anabranch position`. It needs a cluster only for positions from before a restore.

use anabranch_model::Token;
use anyhow::Result;
use clap::{Args, Subcommand};
use serde_json::json;

use crate::connection::ClientArgs;
use crate::output::Output;

#[derive(Args)]
#[command(after_help = r#"Stop the old readers first. For example, to go from two shares to three:
  anabranch position divide "$(anabranch position join "$(cat old-0)" "$(cat old-1)")" 3 | split -l 1 -d -a 1 - new-
  anabranch read payments --share 2/3 --position-file new-2"#)]
pub struct Settings {
    #[command(subcommand)]
    action: Action,

    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Subcommand)]
enum Action {
    /// Prints one position with the keys of all these. It connects only if some are from before a restore and some from after
    Join {
        #[arg(required = true)]
        positions: Vec<Token>,
    },
    /// Prints a position for each of so many equal shares, one on each line, from share 0 upwards
    Divide {
        /// A cut, or a position that covers every key
        position: Token,
        shares: u32,
    },
    /// After a restore, prints each position as it was without the events that are lost, one on each line
    Rewind {
        #[arg(required = true)]
        positions: Vec<Token>,
    },
}

pub fn run(settings: &Settings) -> Result<()> {
    let positions = match &settings.action {
        Action::Join { positions } if Token::are_of_several_clusters(positions) => {
            return settings.client.run(async |_, client, output| {
                show(&[client.join_tokens(positions.clone()).await?], output)
            });
        }
        Action::Rewind { positions } => {
            return settings.client.run(async |_, client, output| {
                let mut rewound = Vec::new();
                for position in positions {
                    rewound.push(client.rewind_token(position.clone()).await?);
                }
                show(&rewound, output)
            });
        }
        Action::Join { positions } => vec![Token::join(positions)?],
        Action::Divide { position, shares } => position.divide(*shares)?,
    };
    show(&positions, Output { json: settings.client.json })
}

fn show(positions: &[Token], output: Output) -> Result<()> {
    positions
        .iter()
        .try_for_each(|position| output.show(&json!({ "position": position.to_string() }), position))
}
