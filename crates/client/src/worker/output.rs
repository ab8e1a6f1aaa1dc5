//! What a worker writes, and how that is committed with its position.
//!
//! A position is committed only with all the output of the input before it. Work that may lack any is marked as
//! incomplete, and [`Worker::prepare`], which every commit goes through, aborts it.

use anabranch_model::{AbortReason, CommitNumber, Error, Event, Result, TxnId};
use anabranch_wire::calls::control::{Begin, Enlisted, ListGroups};

use super::batch_size::{Overrun, Timed};
use super::overlap::{InFlight, PendingCommit, Request, Settled, is_lost};
use super::renewal::Renewal;
use super::{CommitMode, Owed, Positions, Work, Worker};
use crate::transport::Probe;
use crate::tuning::{LONGEST_OVERLAPPED_INTERVAL, MAX_SILENT_REDOS};
use crate::{Stream, Transaction};

impl Worker {
    /// Adds an event to the worker's transaction, which this begins if need be. If that has been aborted the event is
    /// dropped, since its input will come again.
    ///
    /// If this fails or is cancelled, for whatever reason, all input since the last commit comes again. So an input
    /// cannot be skipped by ignoring the error: check an event's size before writing it.
    pub async fn write(
        &mut self,
        stream: &Stream,
        key: impl AsRef<[u8]>,
        payload: impl AsRef<[u8]>,
    ) -> Result<()> {
        let time = self.source.hosts().env.wall_clock();
        let event = Event::encode(&mut self.scratch, key.as_ref(), payload.as_ref(), time)
            .inspect_err(|_| self.work().is_incomplete = true)?;
        self.write_event(stream, &event).await
    }

    /// As [`Worker::write`], for an event that was read, or made with [`Event::encode`].
    pub async fn write_event(&mut self, stream: &Stream, event: &Event) -> Result<()> {
        // Only success takes the mark away again, so a cancellation leaves it too.
        let was_incomplete = std::mem::replace(&mut self.work().is_incomplete, true);
        self.require_batch_unfinished()?;
        stream.name().require_not_changelog("write to")?;
        if let Work { savepoint: Some(savepoint), is_incomplete, .. } = self.work() {
            savepoint.writes.push((stream.clone(), event.clone()));
            *is_incomplete = was_incomplete;
            return Ok(());
        }
        self.renew_if_late().await;
        let (transaction, renewal) = self.open().await?;
        unless_aborted(renewal.during(transaction.write_event(stream, event)).await)?;
        self.work().is_incomplete = was_incomplete;
        Ok(())
    }

    /// Waits until the store holds all that has been written. If the transaction has been aborted, the commit tells.
    pub async fn flush(&mut self) -> Result<()> {
        match &mut self.work {
            Some(Work { transaction: Some(transaction), renewal: Some(renewal), .. }) => {
                unless_aborted(renewal.during(transaction.flush()).await)
            }
            _ => Ok(()),
        }
    }

    /// Commits all that has been written, and the position after all that has been read. `None` if there is neither.
    /// It is refused until the last [`Batch`](super::Batch) has been dealt with, as it is anywhere in a loop over one.
    /// As with [`Transaction::commit`], readers may get the events a little later.
    ///
    /// After [`Error::Aborted`] or [`Error::GivenUp`] the worker goes on from its committed position, and what is written
    /// before its next step is given up too. If this is cancelled, was not applied or has an unknown outcome, it can be
    /// called again.
    pub async fn commit(&mut self) -> Result<Option<CommitNumber>> {
        self.await_turn().await?;
        if self.work.is_none() {
            return Ok(None);
        }
        let (env, was_full) = (self.source.hosts().env.clone(), self.slow_start.wants_commit());
        self.slow_start.begin_wait(env.now());
        let (transaction, renewal) = self.prepare().await?;
        let txn = transaction.id();
        // The commit itself may wait for other participants, and one that has hung must still time it out.
        let (flushed, flushed_at) = (renewal.during(transaction.flush()).await, env.now());
        let outcome = match flushed {
            Ok(()) => self.commit_flushed().await,
            Err(error) => Err(error),
        };
        if let Err(error) = &outcome {
            self.take_less_after(error);
        }
        match &outcome {
            Ok(_) => {
                let (position, was_throttled) = (self.reader.position(), self.is_throttled());
                self.note_committed(txn, Some(&position), was_throttled);
                self.slow_start.on_flushed(flushed_at, was_throttled);
                self.move_on(position, was_full);
            }
            Err(Error::Aborted { .. } | Error::GivenUp { .. }) => self.rewind(),
            Err(error @ Error::Forgotten(_)) => {
                self.owe(error, self.reader.position());
                self.rewind();
            }
            // Dropping the work would let a repeat of this call succeed, with nothing committed.
            Err(error) if !error.is_refusal() => {}
            Err(_) => {
                _ = self.open().await?.0.abort().await;
                self.rewind();
            }
        }
        outcome.map(Some)
    }

    /// As [`Worker::commit`], but a worker that commits several times a second does not wait for the answer. It can go on
    /// reading and writing meanwhile, and its next commit waits for this one.
    ///
    /// If the commit then fails, the work since is given up with it: the next tick comes at once, its commit is
    /// [`Error::Aborted`], and all the input comes again. Any error but an abort is also returned by the worker's next call.
    pub async fn start_commit(&mut self) -> Result<PendingCommit> {
        let env = self.source.hosts().env.clone();
if let Some(w) = &self.work && let Some(t) = &w.transaction { anabranch_platform::xt2("tick", t.id().0, env.now().saturating_duration_since(w.tick.due).as_micros() as u64); }
        let is_short = self.options.commit_every <= LONGEST_OVERLAPPED_INTERVAL
            && self
                .work
                .as_ref()
                .is_some_and(|work| env.now() <= work.tick.due + LONGEST_OVERLAPPED_INTERVAL);
        self.await_turn().await?;
        let is_sound = self.work.as_ref().is_some_and(|work| !work.is_incomplete)
            && !self.transaction().is_some_and(|it| it.is_over() || it.was_throttled())
            && !self.slow_start.wants_commit();
        if !(self.may_overlap && is_short && is_sound && self.options.mode != CommitMode::Stage) {
            return self.commit().await.map(PendingCommit::answered);
        }
        self.prepare().await?;
        env.count("commit_overlapped");
        let position = self.reader.position();
        let read_to = self.has_input().then(|| position.clone());
        // The next work may need a transaction before this commit's spare comes, and its attempt must be the earlier.
        self.member.reserve_attempt();
        let (next, work) = (self.spares.request(&mut self.member), self.work());
        let (transaction, renewal) =
            work.transaction.take().zip(work.renewal.take()).expect("it has just been prepared");
        let (in_flight, pending) = InFlight::start(&env, Request { transaction, renewal, next }, read_to);
        self.in_flight = Some(in_flight);
        self.slow_start.begin_wait(env.now());
        self.slow_start.on_flushed(env.now(), false);
        self.move_on(position, false);
        Ok(pending)
    }

    /// Ends the last batch, and waits for the commit in flight. The open transaction is flushed meanwhile.
    async fn await_turn(&mut self) -> Result<()> {
        self.close_batch()?;
        if let Some(transaction) = self.transaction().filter(|_| self.in_flight.is_some()) {
            transaction.start_flush();
        }
        self.settle_in_flight().await
    }

    /// Succeeds only once no commit is in flight. Safe to cancel.
    pub(super) async fn settle_in_flight(&mut self) -> Result<()> {
        let Some(in_flight) = &mut self.in_flight else { return Ok(()) };
        match self.work.as_mut().and_then(|work| work.renewal.as_mut()) {
            Some(renewal) => renewal.during(in_flight.answered()).await,
            None => in_flight.answered().await,
        }
        let env = &self.source.hosts().env;
        let Settled { outcome, was_throttled } = in_flight.settle(env)?;
        let InFlight { txn, read_to, .. } = self.in_flight.take().expect("it has just been settled");
        self.spares.on_settled(outcome.as_ref().ok().and_then(|&(_, begun)| begun));
        let Err(error) = outcome else {
            self.note_committed(txn, read_to.as_ref(), was_throttled);
            return Ok(());
        };
        env.count("overlapped_commit_failed");
        tracing::warn!(%error, "a commit has failed, so the work that followed it is given up too");
        self.work().give_up();
        read_to.into_iter().for_each(|read_to| self.owe(&error, read_to));
        match error {
            Error::Aborted { reason: AbortReason::WriteDeadline, .. } | Error::GivenUp { .. } => {
                Err(out_of_time())
            }
            error if is_lost(&error) => Ok(()),
            refusal => Err(refusal),
        }
    }

    fn note_committed(&mut self, txn: TxnId, position: Option<&Positions>, was_throttled: bool) {
        self.state.on_commit(txn);
        (self.silent_redos, self.may_overlap) = (0, !was_throttled);
        if let Some(position) = position {
            self.owed.retain(|owed| position.may_be_behind(&owed.read_to));
        }
    }

    /// For work that has been committed as far as `position`, or whose commit is in flight.
    fn move_on(&mut self, position: Positions, was_full: bool) {
        self.batch_size.on_commit(self.slow_start.taken_bytes());
        self.slow_start.on_commit(was_full);
        self.committed = self.committed.take().map(|_| position);
        self.end_work();
    }

    async fn commit_flushed(&mut self) -> Result<CommitNumber> {
        let next = self.spares.request(&mut self.member);
        let (commit, begun) = self.open().await?.0.commit_and_begin(next).await?;
        self.spares.on_settled(begun);
        Ok(commit)
    }

    /// The worker would otherwise make the same transaction again, and lose it in the same way, for ever.
    fn take_less_after(&mut self, error: &Error) {
        // These have nothing to do with its size.
        if matches!(
            error,
            Error::Aborted { reason: AbortReason::MemberReplaced | AbortReason::PositionConflict, .. }
        ) {
            return;
        }
        self.slow_start.on_loss();
        if let Some(Overrun { batch: Timed { events, took }, bytes }) = self.batch_size.on_loss() {
            self.slow_start.commit_at(bytes.start);
            let (plural, timeout) = (if events == 1 { "" } else { "s" }, self.options.transaction_timeout);
            tracing::error!(
                "a stage's batch of {events} event{plural} took {took:.1?}, and its transaction, whose timeout is \
                 {timeout:?}, failed. If one event can take so long, raise transaction_timeout, or the stage may \
                 never get past it"
            );
        }
    }

    /// Aborts the open transaction, and goes back to the committed position. Whatever is written before the next step
    /// is given up too. If this fails or is cancelled, it can be called again before the next step.
    pub async fn abort(&mut self) -> Result<()> {
        let transaction = self.work.as_mut().and_then(|work| work.transaction.take());
        self.rewind();
        let aborted = self.aborted.get_or_insert_default();
        aborted.transaction = transaction.or(aborted.transaction.take());
        if let Some(transaction) = &mut aborted.transaction {
            transaction.abort().await?;
            aborted.transaction = None;
        }
        Ok(())
    }

    /// Commits, and gives the worker's keys to the others at once. Success means that all the input which the worker
    /// has given out is committed, but for what the caller has aborted, or has been told was aborted. After
    /// [`Error::Aborted`] it has left too, and the input that is not committed comes to the group's next worker.
    ///
    /// The stage may have been stopped in the middle of its last batch, as by a `select!`. So unless a later call, such
    /// as [`Worker::finish_batch`], has said that this batch has been dealt with, the commit is an abort. A stage that
    /// holds output back until a tick must first write it, or call [`Worker::abort`].
    pub async fn leave(mut self) -> Result<()> {
        if self.batch.take().is_some() {
            self.work().is_incomplete = true;
        }
        let committed = match self.commit().await {
            Err(error) if !error.is_refusal() => return Err(error),
            settled => settled,
        };
        if committed.is_ok() && !self.owed.is_empty() {
            Box::pin(self.forget_what_others_committed()).await;
        }
        let left = self.member.leave().await;
        let has_committed = committed?.is_some();
        match self.owed.pop() {
            Some(owed) => Err(owed.error),
            None => left.map_err(|error| if has_committed { error.in_doubt() } else { error }),
        }
    }

    /// Only the controller knows how far keys have come since they went to other workers.
    async fn forget_what_others_committed(&mut self) {
        let request = ListGroups { only: Some(self.member.membership.group.clone()) };
        if let Ok([group]) = self.source.hosts().query(&request).await.as_deref() {
            let committed = Positions::of_group(group);
            self.owed.retain(|owed| committed.may_be_behind(&owed.read_to));
        }
    }

    /// Stops, as if hung, and gives up the open transaction, flushed and with its position, to be committed later.
    pub async fn abandon(mut self) -> Result<Option<Transaction>> {
        self.settle_in_flight().await?;
        if self.work.is_some() {
            self.prepare().await?;
            self.flush().await?;
        }
        Ok(self.work.and_then(|work| work.transaction))
    }

    pub(super) async fn commit_or_redo(&mut self) -> Result<()> {
        let (has_input, is_incomplete) =
            (self.has_input(), self.work.as_ref().is_some_and(|work| work.is_incomplete));
        let Err(error) = self.start_commit().await else { return Ok(()) };
        if !is_lost(&error) {
            return Err(error);
        }
        tracing::warn!(%error, "going back to the committed position");
        if has_input {
            self.owe(&error, self.reader.position());
        }
        self.silent_redos += u32::from(is_incomplete);
        match error {
            // The caller has said how long to go on trying.
            Error::Aborted { reason: AbortReason::WriteDeadline, .. } | Error::GivenUp { .. } => {
                Err(out_of_time())
            }
            _ if self.silent_redos >= MAX_SILENT_REDOS => Err(Error::Unavailable(format!(
                "this stage is not getting on: {} times without a commit, a write failed or was cancelled, or a loop \
                     over a batch did not run to its end, and the same input came again",
                std::mem::take(&mut self.silent_redos)
            ))),
            _ => Ok(()),
        }
    }

    /// The reader can still tell `read_to` after a rewind, since it goes back only once the controller has said where to.
    fn owe(&mut self, error: &Error, read_to: Positions) {
        self.owed.retain(|owed| read_to.may_be_behind(&owed.read_to));
        self.owed.push(Owed { error: error.clone(), read_to });
    }

    /// A batch can outlast the commit that it was sized for, if its events are slower than the last. A stage that is
    /// still writing has not hung, so its work is kept.
    async fn renew_if_late(&mut self) {
        if let Some(Work { tick, renewal: Some(renewal), .. }) = &mut self.work
            && self.source.hosts().env.now() > tick.due
        {
            renewal.renew_if_due().await;
        }
    }

    async fn open(&mut self) -> Result<(&mut Transaction, &mut Renewal)> {
        let &mut Work { round, tick, attempt, ref transaction, .. } = self.work();
        if transaction.is_none() {
            // A worker that is only moving its position must not end the round for the others.
            let shared = self.options.mode == CommitMode::Stage && tick.events > 0;
            let (timeout, member) = (self.options.transaction_timeout, Some(self.member.membership.clone()));
            let enlisted = match self.spares.take() {
                Some(spare) => spare,
                None => {
                    self.begin(Begin { attempt, timeout, member, round: shared.then_some(round) }).await?
                }
            };
            let hosts = self.source.hosts();
            let mut transaction = Transaction::new(hosts, enlisted);
            transaction.expect_flush_in(tick.due.saturating_duration_since(hosts.env.now()));
            if self.options.commit_every <= LONGEST_OVERLAPPED_INTERVAL {
                transaction.expect_short_life();
            }
            if self.options.mode != CommitMode::Worker {
                transaction.expect_crowd();
            }
            let (renewal, work) = (Renewal::new(hosts, enlisted.txn, &self.options), self.work());
            (work.transaction, work.renewal) = (Some(transaction), Some(renewal));
        }
        let Work { transaction, renewal, .. } = self.work();
        Ok(transaction.as_mut().zip(renewal.as_mut()).expect("it has just been begun"))
    }

    async fn begin(&mut self, mut request: Begin) -> Result<Enlisted> {
        loop {
            let begun = self.try_to_begin(request.clone()).await;
            match self.rejoin_if_dismissed(begun).await? {
                Some(enlisted) => return Ok(enlisted),
                // This transaction will be aborted, so it must not be one that others share.
                None => (request.member, request.round) = (Some(self.member.membership.clone()), None),
            }
        }
    }

    async fn try_to_begin(&mut self, request: Begin) -> Result<Enlisted> {
        let probe = if self.options.mode == CommitMode::Worker { Probe::Controller } else { Probe::Gateway };
        match self.source.hosts().insist_promptly(&request, probe).await {
            // An earlier try began a transaction that has been forgotten, or the commit in flight has begun a later one.
            Err(Error::Superseded) => {
                let attempt = self.member.next_attempt();
                self.work().attempt = attempt;
                self.source.hosts().insist_promptly(&Begin { attempt, ..request }, probe).await
            }
            answer => answer,
        }
    }

    /// Incomplete work is given a transaction too, if only to abort it: a write that was cancelled may have joined one
    /// that others share. Once a receipt has been made, no later write belongs to its input.
    async fn prepare(&mut self) -> Result<(&mut Transaction, &mut Renewal)> {
        self.finish_batch();
        self.open().await?;
        if self.is_stale || self.state.has_failed() || self.work().savepoint.is_some() {
            self.work().give_up();
        }
        let (advances, env) = (self.advances(), self.source.hosts().env.clone());
        let Some(Work { transaction: Some(transaction), renewal: Some(renewal), is_incomplete, .. }) =
            &mut self.work
        else {
            unreachable!("it has just been opened");
        };
        if *is_incomplete && transaction.is_writing() {
            env.count("worker_aborted_incomplete_work");
            tracing::warn!(
                "a write or the last commit failed, a write was cancelled, or a batch was not finished, so its work is given up"
            );
            // Whatever the store answers, it gets no receipt now.
            _ = transaction.abort().await;
        }
        if transaction.is_writing() {
            match renewal.during(self.state.write_changes(transaction)).await {
                // The commit will tell.
                Ok(()) | Err(Error::Aborted { .. } | Error::GivenUp { .. } | Error::Replaced { .. }) => {}
                Err(error) => {
                    *is_incomplete |= error.is_refusal();
                    return Err(error);
                }
            }
        }
        transaction.set_advances(advances);
        Ok((transaction, renewal))
    }
}

fn unless_aborted(result: Result<()>) -> Result<()> {
    match result {
        Err(Error::Aborted { .. }) => Ok(()),
        Err(Error::GivenUp { .. }) => Err(out_of_time()),
        other => other,
    }
}

/// Unlike its transaction, the worker can go on.
fn out_of_time() -> Error {
    Error::Unavailable(
        "the deadline for writes passed, so the input since the last commit will come again".into(),
    )
}
