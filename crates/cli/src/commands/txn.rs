//! `anabranch txn`.

use std::time::Duration;

use anabranch_client::{Client, TxnStatus, TxnSummary};
use anabranch_model::{PartName, TxnId};
use anyhow::Result;
use clap::{Args, Subcommand};
use serde_json::{Value, json};

use crate::connection::ClientArgs;
use crate::exit::after_change;
use crate::output::{Output, time};
use crate::units;

#[derive(Args)]
#[command(after_help = "Example:
  txn=$(anabranch txn begin)
  echo -5 | anabranch write debits --txn $txn --part debit
  echo +5 | anabranch write credits --txn $txn --part credit
  anabranch txn commit $txn --parts debit,credit")]
pub struct Settings {
    #[command(subcommand)]
    action: Action,

    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Subcommand)]
enum Action {
    /// Begins a transaction, and prints its id for `anabranch write --txn`
    Begin(Timeout),
    /// Lists the transactions that have not ended
    List,
    /// Says whether a transaction is open, preparing (a commit is asked for, and it may still abort), committed or aborted
    Status { id: u64 },
    /// Commits a transaction once its writers have finished, so that any later `read` or `cut` has all of it. It is safe to repeat, and only a repeat may leave out --parts or --writes
    Commit {
        id: u64,
        /// Abort instead, unless just these parts have been written, each by one `write --txn --part`
        #[arg(long, value_name = "NAMES", value_delimiter = ',', conflicts_with = "writes")]
        parts: Vec<PartName>,
        /// Abort instead, unless exactly this many `write --txn` commands have run. If there are several, each needs a --part, or events for a stream of its own, so that none can be a repeat
        #[arg(long, value_name = "COUNT")]
        writes: Option<u16>,
        /// Then wait, for as long as it takes, until readers that follow the streams can get all of it
        // A reader that starts next then gets the events at once. It is off because the commit is safe without it, and
        // one host that is down holds it up. Use it in a script that reads straight after it commits
        // (journal/pull-after-decision.md).
        #[arg(long)]
        wait_until_readable: bool,
    },
    /// Ends a transaction, so that nothing of it ever appears
    Abort { id: u64 },
    /// Gives up FOR GOOD the events of a committed transaction that `status` lists as unreadable, so that their segments can go on
    ///
    /// Try to restore the objects first: the commit is then merged unaided. See "An unreadable piece" in the runbook.
    GiveUp { id: u64 },
    /// Gives a transaction more time
    Renew {
        id: u64,
        #[command(flatten)]
        timeout: Timeout,
    },
}

#[derive(Args)]
struct Timeout {
    /// Abort it unless its writers have finished and a commit is asked for within this long. Time without a controller does not count
    #[arg(long, value_parser = units::duration, default_value = "10m", value_name = "DURATION")]
    timeout: Duration,
}

pub fn run(settings: &Settings) -> Result<()> {
    settings.client.run(async |_, client, output| {
        let id = match settings.action {
            Action::Begin(Timeout { timeout }) => return begin(&client, timeout, output).await,
            Action::List => return list(&client, output).await,
            Action::Status { id } => return show_outcome(&client, TxnId(id), output).await,
            Action::Commit { id, ref parts, writes, wait_until_readable } => {
                // `txn begin` is a participant too.
                let participants = writes.map(|writes| u32::from(writes) + 1);
                let status =
                    TxnStatus::Committed(match &Vec::from_iter(parts.iter().map(PartName::as_str))[..] {
                        [] => client.commit_expecting(TxnId(id), participants).await?,
                        parts => client.commit_parts(TxnId(id), parts).await?,
                    });
                if wait_until_readable {
                    after_change(client.wait_until_readable(TxnId(id)).await.map_err(Into::into))?;
                }
                return output.confirm(&status_json(TxnId(id), status), status_text(status));
            }
            Action::GiveUp { id } => {
                client.give_up_pieces(TxnId(id)).await?;
                let text = "Its pieces that are still unreadable will be replaced by markers of loss. Readers \
                            stop at those until you run `anabranch stream accept-loss`";
                return output.confirm(&json!({ "id": id, "given_up": true }), text);
            }
            Action::Abort { id } => client.abort(TxnId(id)).await.map(|()| id)?,
            Action::Renew { id, timeout: Timeout { timeout } } => {
                client.renew(TxnId(id), timeout).await.map(|()| id)?
            }
        };
        after_change(show_outcome(&client, TxnId(id), output).await)
    })
}

async fn show_outcome(client: &Client, txn: TxnId, output: Output) -> Result<()> {
    let status = client.outcome(txn).await?;
    output.show(&status_json(txn, status), status_text(status))
}

async fn begin(client: &Client, timeout: Duration, output: Output) -> Result<()> {
    let mut transaction = client.begin(timeout).await?;
    // This process will write nothing, so a commit must not wait for it.
    after_change(transaction.hand_in().await.map_err(Into::into))?;
    output.confirm(&status_json(transaction.id(), TxnStatus::Open), transaction.id())
}

async fn list(client: &Client, output: Output) -> Result<()> {
    let json = |txn: &TxnSummary| {
        let mut json = status_json(txn.txn, txn.status);
        json["began_us"] = json!(txn.began);
        json["still_writing"] = json!(txn.participants - txn.receipts);
        json
    };
    let row = |TxnSummary { txn, status, began, participants, receipts }: &TxnSummary| {
        format!("{txn}\t{}\t{}\t{}", status_text(*status), time(*began), participants - receipts)
    };
    output.list(&client.transactions().await?, json, "ID\tSTATUS\tBEGAN\tSTILL WRITING", row)
}

fn status_json(id: TxnId, status: TxnStatus) -> Value {
    match status {
        TxnStatus::Committed(commit) => json!({ "id": id, "status": "committed", "commit": commit }),
        TxnStatus::Aborted(reason) => json!({ "id": id, "status": "aborted", "reason": reason.to_string() }),
        _ => json!({ "id": id, "status": status_text(status) }),
    }
}

fn status_text(status: TxnStatus) -> String {
    match status {
        TxnStatus::Open => "open".into(),
        TxnStatus::Preparing => "preparing".into(),
        TxnStatus::Committing => "committing".into(),
        TxnStatus::Committed(commit) => format!("committed, as commit {commit}"),
        TxnStatus::Aborted(reason) => format!("aborted ({reason})"),
        TxnStatus::Forgotten => "forgotten".into(),
    }
}
