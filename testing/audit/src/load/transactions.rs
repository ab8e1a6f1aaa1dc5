//! Transactions over two streams with up to three participants, ended in every way, and asked about afterwards.

use std::time::Duration;

use anabranch_client::{AbortReason, Client, CommitNumber, ErrorKind, Result, Transaction, TxnId, TxnStatus};

use super::actor::{Actor, Life, Temper};
use crate::event::{EventId, Topic};
use crate::record::{Answer, Fact, Request};

const AMPLE_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Transactor;

#[derive(Clone, Copy, PartialEq)]
enum Ending {
    Commit,
    Abort,
    /// A commit and an abort at once, from different clients.
    Race,
    /// A commit at about the time when it times out.
    Late,
    /// A commit while a participant has not handed in its part.
    Withhold,
    Walk,
}

impl Actor for Transactor {
    fn name(&self) -> String {
        "transactions".into()
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        use Ending::*;
        let partner = life.shared.connect(life.temper).await?;
        loop {
            if life.slowdown() > 1 {
                life.pause(0..100 * life.slowdown()).await;
            }
            let endings =
                [Commit, Commit, Commit, Commit, Commit, Commit, Abort, Race, Race, Late, Withhold, Walk];
            let ending = endings[life.rng.usize(..endings.len())];
            match transact(life, &partner, ending).await {
                // The same clients go on, to show that a failure leaves them sound.
                Ok(()) => {}
                // Whichever call says so, it must be the one outcome.
                Err(error @ anabranch_client::Error::Aborted { txn, reason }) => {
                    let told = life.ask(Request::Outcome(txn)).answer::<()>(Err(error), |()| Answer::Done);
                    // As after any missed deadline, or one that is too short to meet would be kept for ever.
                    if reason == AbortReason::WriteDeadline && life.one_in(4) {
                        return told;
                    }
                }
                Err(_) if life.temper == Temper::Hasty && !life.one_in(4) => life.pause(50..100).await,
                Err(error) => return Err(error),
            }
        }
    }
}

async fn transact(life: &mut Life, partner: &Client, ending: Ending) -> Result<()> {
    let began = life.now();
    let times_out = matches!(ending, Ending::Late | Ending::Withhold | Ending::Walk);
    let mut own =
        life.client.begin(if times_out { Duration::from_millis(600) } else { AMPLE_TIMEOUT }).await?;
    let txn = own.id();
    life.shared.remember(txn);
    let mut others = Vec::new();
    for _ in 0..life.rng.u8(u8::from(ending == Ending::Withhold)..3) {
        others.push(partner.join_transaction(txn).await?);
    }
    if life.one_in(24) {
        write_at_leisure(life, &mut own).await?;
    } else {
        write_part(life, &life.client.clone(), &mut own).await?;
    }
    for other in &mut others {
        write_part(life, partner, other).await?;
        if ending == Ending::Withhold {
            life.record(Fact::Doomed { txn });
            other.flush().await?;
        } else {
            other.hand_in().await?;
        }
    }
    match ending {
        Ending::Commit | Ending::Late | Ending::Withhold => {
            if ending == Ending::Late {
                life.pause(0..600).await;
            }
            // Giving up after an error puts the error's kind to the test. Asking again tests the one outcome.
            let first = commit(life, txn, own.commit()).await.inspect(|_| life.progressed(began));
            let is_in_doubt = first.is_err_and(|error| error.kind() == ErrorKind::Unknown);
            if life.one_in(3) || is_in_doubt && life.rng.bool() {
                commit(life, txn, own.commit()).await?;
            }
        }
        Ending::Abort => abort(life, txn, own.abort()).await?,
        Ending::Race => {
            let delay = tokio::time::sleep(Duration::from_millis(life.rng.u64(..60)));
            let late_abort = async {
                delay.await;
                abort(life, txn, partner.abort(txn)).await
            };
            // Both answers are in the record, and one of them should be an error.
            let _ = tokio::join!(commit(life, txn, own.commit()), late_abort);
        }
        Ending::Walk => own.flush().await?,
    }
    Ok(())
}

/// Pauses now and then, so that scales fall within transactions.
async fn write_part(life: &mut Life, client: &Client, part: &mut Transaction) -> Result<()> {
    let streams = life.shared.streams(client).await?;
    let mut id = EventId::first_of(life.shared.new_author());
    for _ in 0..life.rng.u8(1..60) {
        let (topic, key) = (Topic::WRITTEN[life.rng.usize(..Topic::WRITTEN.len())], id.key());
        life.give(id, topic, Some(part.id()));
        part.write(&streams[topic as usize], key.bytes(), id.payload()).await?;
        id = id.next();
        if life.one_in(20) {
            if life.rng.bool() {
                part.flush().await?;
            }
            life.pause(1..150).await;
        }
    }
    Ok(())
}

/// Writes enough to go straight to long-term storage. Half the time it flushes or returns sooner than it said.
async fn write_at_leisure(life: &mut Life, part: &mut Transaction) -> Result<()> {
    let (topic, span_ms) = (Topic::Transfers, life.rng.u64(500..3000));
    part.expect_flush_in(Duration::from_millis(span_ms));
    let mut id = EventId::first_of(life.shared.new_author().bulky());
    for _ in 0..life.rng.u8(60..160) {
        let key = id.key();
        life.give(id, topic, Some(part.id()));
        part.write(&life.stream(topic), key.bytes(), id.payload()).await?;
        id = id.next();
        if life.one_in(400) {
            part.flush().await?;
        }
    }
    let least_ms = if life.rng.bool() { 0 } else { span_ms };
    life.pause(least_ms..span_ms + 1).await;
    Ok(())
}

pub async fn commit(
    life: &Life,
    txn: TxnId,
    call: impl Future<Output = Result<CommitNumber>>,
) -> Result<CommitNumber> {
    let asking = life.ask(Request::Commit(txn));
    asking.answer(call.await, |&number| Answer::Committed(number))
}

pub async fn abort(life: &Life, txn: TxnId, call: impl Future<Output = Result<()>>) -> Result<()> {
    let asking = life.ask(Request::Abort(txn));
    asking.answer(call.await, |()| Answer::Aborted)
}

/// Goes off the network just as it commits, and asks again while it is still off. It needs deadlines.
pub struct Recommitter;

impl Actor for Recommitter {
    fn name(&self) -> String {
        "recommitter".into()
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let (began, client) = (life.now(), life.client.clone());
        let mut own = client.begin(Duration::from_secs(5)).await?;
        let (txn, topic, id) = (own.id(), Topic::Payments, EventId::first_of(life.shared.new_author()));
        life.shared.remember(txn);
        life.give(id, topic, Some(txn));
        own.write(&life.stream(topic), id.key().bytes(), id.payload()).await?;
        own.flush().await?;
        life.progressed(began);
        let delay = tokio::time::sleep(Duration::from_millis(life.rng.u64(..10)));
        let go_off = async {
            delay.await;
            client.disconnect_for(AMPLE_TIMEOUT);
        };
        // Both answers are in the record.
        let _ = tokio::join!(commit(life, txn, own.commit()), go_off);
        commit(life, txn, own.commit()).await.ok();
        life.pause(100..500).await;
        Ok(())
    }
}

/// Asks for 5,000 transactions a minute, as many workers would, whether or not it is answered. It needs deadlines.
pub struct Crowd;

impl Actor for Crowd {
    fn name(&self) -> String {
        "crowd".into()
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let mut ticks = tokio::time::interval(Duration::from_millis(12));
        loop {
            ticks.tick().await;
            let (began, life) = (life.now(), life.clone());
            tokio::spawn(async move {
                life.client.begin(Duration::from_secs(1)).await.map(|_| life.progressed(began))
            });
        }
    }
}

/// Asks again what became of other actors' transactions.
pub struct Inquirer;

impl Actor for Inquirer {
    fn name(&self) -> String {
        "inquirer".into()
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        loop {
            life.pause(5..30 * life.slowdown()).await;
            // The newest are those that a failure is likeliest to have caught half done.
            let newest = if life.rng.bool() { 8 } else { usize::MAX };
            let Some(txn) = life.rng.choice(life.shared.transactions.lock().iter().take(newest)).copied()
            else {
                continue;
            };
            let (began, asking) = (life.now(), life.ask(Request::Outcome(txn)));
            asking.answer(life.client.outcome(txn).await, |status| match *status {
                TxnStatus::Open => Answer::Open,
                TxnStatus::Preparing | TxnStatus::Committing => Answer::Committing,
                TxnStatus::Committed(number) => Answer::Committed(number),
                TxnStatus::Aborted(_) => Answer::Aborted,
                TxnStatus::Forgotten => Answer::Forgotten,
            })?;
            life.progressed(began);
        }
    }
}
