//! A stage's worker. It commits only inside `next_batch`, so never while Python is part-way through a batch.

use anabranch_client::{Error, Result};
use pyo3::prelude::*;
use tokio::sync::{oneshot, watch};

use crate::call::Call;
use crate::event::{Draft, Event, encode, since_1970};
use crate::process::{Exclusive, Local, Process};
use crate::state::{Loan, State};
use crate::stream::Stream;

#[pyclass(frozen, module = "anabranch._native")]
pub struct Worker {
    /// `None` once it has left its group.
    worker: Exclusive<Option<Lender>>,
    stopping: Local<watch::Sender<bool>>,
}

struct Lender {
    worker: anabranch_client::Worker,
    loan: Loan,
}

impl Lender {
    /// Ends the last batch's use of the state.
    fn reclaim(&mut self) {
        self.loan.lock().take().into_iter().for_each(|state| self.worker.take_back_state(state));
    }
}

impl Worker {
    pub fn new(worker: anabranch_client::Worker) -> Self {
        let lender = Lender { worker, loan: Loan::default() };
        Self { worker: Local::exclusive(Some(lender)), stopping: Local::new(watch::Sender::new(false)) }
    }
}

#[pymethods]
impl Worker {
    /// After `stop`, this commits, leaves the group, and gives no batch.
    fn next_batch(&self) -> PyResult<Call> {
        let (worker, stopping) = (self.worker.get()?.clone(), self.stopping.get()?.clone());
        Call::new(async move {
            let (mut worker, mut stopping) = (worker.lock().await, stopping.subscribe());
            let lender = present(worker.as_mut())?;
            lender.reclaim();
            lender.worker.finish_batch();
            let batch = tokio::select! {
                biased;
                _ = stopping.wait_for(|&stopping| stopping) => None,
                batch = lender.worker.next_batch() => Some(batch?),
            };
            let Some(batch) = batch else {
                return present(worker.take())?.worker.leave().await.map(|()| None);
            };
            lender.loan = Loan::new(lender.worker.lend_state());
            let timers =
                Vec::from_iter(batch.timers().map(|timer| (timer.key.clone(), since_1970(timer.time))));
            let source = batch.source().map(ToString::to_string);
            let events = Vec::from_iter(batch.into_iter().map(Event::new));
            Ok(Some((source, events, timers, State::new(lender.loan.clone()))))
        })
        .reading_from(&self.worker)
    }

    fn write(&self, stream: &Stream, event: Draft) -> PyResult<Call> {
        let (worker, stream, event) = (self.worker.get()?.clone(), stream.get()?, encode(event)?);
        Call::new(
            async move { present(worker.lock().await.as_mut())?.worker.write_event(&stream, &event).await },
        )
        .writing_to(&self.worker)
    }

    fn begin_savepoint(&self) -> PyResult<Call> {
        let worker = self.worker.get()?.clone();
        Call::new(async move {
            let mut worker = worker.lock().await;
            let Lender { worker, loan } = present(worker.as_mut())?;
            loan.with(|state| worker.begin_savepoint().map(|()| state.begin_savepoint()))
        })
        .writing_to(&self.worker)
    }

    /// With a dead letter, it takes back all since the savepoint.
    fn end_savepoint(&self, letter: Option<(PyRef<Event>, PyRef<Stream>, String)>) -> PyResult<Call> {
        let letter =
            letter.map(|(event, stream, reason)| stream.get().map(|it| (event.0.clone(), it, reason)));
        let (worker, letter) = (self.worker.get()?.clone(), letter.transpose()?);
        Call::new(async move {
            let mut worker = worker.lock().await;
            let Lender { worker, loan } = present(worker.as_mut())?;
            loan.with(|state| state.end_savepoint(letter.is_some()))?;
            match letter {
                Some((event, stream, reason)) => worker.dead_letter(&event, &stream, &reason).await,
                None => worker.keep_savepoint().await,
            }
        })
        .writing_to(&self.worker)
    }

    fn stop(&self) -> PyResult<()> {
        self.stopping.get()?.send_replace(true);
        Ok(())
    }

    /// Gives up all that is uncommitted, and leaves the group. That goes on even if the call is cancelled, as it is when
    /// an event loop ends.
    fn give_up(&self, py: Python<'_>) -> PyResult<Call> {
        let (worker, process) = (self.worker.get()?.clone(), Process::current(py)?);
        let (leaving, (done, is_done)) = (process.leaving.subscribe(), oneshot::channel());
        let leave = async move {
            if let Some(mut lender) = worker.lock().await.take() {
                lender.reclaim();
                // Whatever the store answers, this rewinds the worker, so leaving finds nothing to commit.
                _ = lender.worker.abort().await;
                _ = lender.worker.leave().await;
            }
            drop(leaving);
            _ = done.send(());
        };
        let _entered = process.runtime.enter();
        process.env.spawn(leave).detach();
        Ok(Call::new(async move { Ok(is_done.await.is_ok()) }))
    }
}

/// Ends when no worker is still leaving its group.
#[pyfunction]
pub fn workers_left(py: Python<'_>) -> PyResult<Call> {
    let leaving = Process::current(py)?.leaving.clone();
    Ok(Call::new(async move {
        leaving.closed().await;
        Ok(())
    }))
}

fn present<T>(worker: Option<T>) -> Result<T> {
    worker.ok_or_else(|| Error::Invalid("this worker has left its stage".into()))
}
