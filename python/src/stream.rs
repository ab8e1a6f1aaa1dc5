//! A handle on one stream. Positions and cuts cross to Python as the tokens that the command line uses.

use anabranch_client::{
    Autoscale, CommitMode, Compaction, KeyShare, Position, ReadOptions, Retention, ScalePlan, SinkOptions,
    Start, StateOrigin, StreamSettings, WorkerOptions,
};
use anabranch_model::GenerationInStream;
use anabranch_model::Token;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::call::Call;
use crate::client::{Client, json};
use crate::error::{exception, keywords};
use crate::event::{Event, bytes};
use crate::number::{Number, seconds, timestamp};
use crate::process::Local;
use crate::reader::Reader;
use crate::sink::{Sink, SinkArguments};
use crate::worker::{Stop, Worker};
use crate::writer::{NamedWriter, Writer};

#[derive(FromPyObject)]
#[pyo3(from_item_all)]
pub struct StreamOptions {
    retain_seconds: Option<Number<f64>>,
    retain_bytes: Option<Number<u64>>,
    autoscale: Option<GivenAutoscale>,
}

type GivenAutoscale = (Number<u32>, Number<u32>, Number<f64>, Number<u32>);

impl StreamOptions {
    pub fn settings(self) -> PyResult<StreamSettings> {
        let age = self.retain_seconds.map(seconds).transpose()?;
        let autoscale = self.autoscale.map(|(min_segments, max_segments, events_per_s, react_s)| Autoscale {
            min_segments: min_segments.0,
            max_segments: max_segments.0,
            events_per_s: events_per_s.0,
            react_s: react_s.0,
        });
        Ok(StreamSettings {
            retention: Retention { age, bytes: self.retain_bytes.map(|it| it.0) },
            autoscale,
        })
    }
}

#[derive(FromPyObject)]
#[pyo3(from_item_all)]
pub struct StageOptions {
    name: Option<String>,
    commit_every: Number<f64>,
    mode: String,
    start: Option<GivenStart>,
    max_batch_events: Number<usize>,
    transaction_timeout: Number<f64>,
    member_timeout: Number<f64>,
    batch_timeout: Option<Number<f64>>,
    state_memory_bytes: Number<usize>,
    state_folder: Option<std::path::PathBuf>,
    state_from_stream: Option<String>,
    state_from_group: Option<String>,
}

#[derive(FromPyObject)]
pub enum GivenStart {
    Text(String),
    Time(Number<f64>),
}

#[pyclass(frozen, module = "anabranch._native")]
pub struct Stream(Local<anabranch_client::Stream>);

impl Stream {
    pub fn new(stream: anabranch_client::Stream) -> Self {
        Self(Local::new(stream))
    }

    pub fn get(&self) -> PyResult<anabranch_client::Stream> {
        self.0.get().cloned()
    }

    fn position(&self, token: &str) -> PyResult<Position> {
        let stream = self.0.get()?;
        token
            .parse()
            .and_then(|token: Token| token.position_in(stream.id(), stream.name()))
            .map_err(exception)
    }

    fn start(&self, start: Option<GivenStart>) -> PyResult<Start> {
        match start {
            None => Ok(Start::Unspecified),
            Some(GivenStart::Time(time)) => timestamp(time).map(Start::Time),
            Some(GivenStart::Text(text)) => match text.as_str() {
                "head" => Ok(Start::Head),
                "tail" => Ok(Start::Tail),
                token => self.position(token).map(Start::At),
            },
        }
    }
}

#[pymethods]
impl Stream {
    fn describe(&self, py: Python<'_>) -> PyResult<Call> {
        let stream = self.get()?;
        Call::lookup(py, async move { Ok(json(stream.describe().await?.summary)) })
    }

    fn configure(
        &self,
        #[pyo3(from_py_with = keywords)] options: StreamOptions,
        force: bool,
    ) -> PyResult<Call> {
        let (stream, settings) = (self.get()?, options.settings()?);
        Ok(Call::new(async move { stream.configure_with(settings, force.into()).await }))
    }

    fn scale(&self, segments: Number<u32>) -> PyResult<Call> {
        let stream = self.get()?;
        Ok(Call::new(async move { stream.scale(ScalePlan::To(segments.0)).await.map(drop) }))
    }

    fn start_compaction(&self, keep_tombstones: Number<f64>, force: bool) -> PyResult<Call> {
        let (stream, compaction) = (self.get()?, Compaction { keep_tombstones: seconds(keep_tombstones)? });
        Ok(Call::new(async move { stream.set_compaction_with(Some(compaction), force.into()).await }))
    }

    fn stop_compaction(&self) -> PyResult<Call> {
        let stream = self.get()?;
        Ok(Call::new(async move { stream.set_compaction(None).await }))
    }

    fn latest(&self, py: Python<'_>, key: &Bound<'_, PyAny>) -> PyResult<Call> {
        let (stream, key) = (self.get()?, bytes(key)?.to_vec());
        Call::lookup(py, async move { Ok(stream.latest(key).await?.map(Event::new)) })
    }

    fn position_at(&self, py: Python<'_>, time: Number<f64>) -> PyResult<Call> {
        let (stream, time) = (self.get()?, timestamp(time)?);
        Call::lookup(py, async move { Ok(Token::from(stream.position_at(time).await?).to_string()) })
    }

    fn delete(&self, force: bool) -> PyResult<Call> {
        let stream = self.get()?;
        Ok(Call::new(async move { stream.delete_with(force.into()).await }))
    }

    fn writer(&self) -> PyResult<Writer> {
        Ok(Writer::new(self.get()?.writer()))
    }

    fn named_writer(&self, name: String, generation: Option<String>) -> PyResult<Call> {
        let stream = self.get()?;
        let generation = generation.map(parse_generation).transpose()?;
        Ok(Call::new(async move {
            let writer = match generation {
                Some(generation) => stream.resume_writer(&name, generation).await,
                None => stream.named_writer(&name).await,
            };
            writer.map(|it| NamedWriter::new(it.generation(), it))
        }))
    }

    fn forget_writer(&self, name: String, generation: Option<String>, force: bool) -> PyResult<Call> {
        let stream = self.get()?;
        let generation = generation.map(parse_generation).transpose()?;
        Ok(Call::new(async move { stream.forget_writer_with(&name, generation, force.into()).await }))
    }

    fn unlock_writer(&self, name: String) -> PyResult<Call> {
        let stream = self.get()?;
        Ok(Call::new(async move { stream.unlock_writer(&name).await.map(drop) }))
    }

    fn reader(
        &self,
        start: GivenStart,
        until: Option<&str>,
        share: (Number<u32>, Number<u32>),
        key: Option<Bound<'_, PyAny>>,
    ) -> PyResult<Call> {
        let share = (share.0.0, share.1.0);
        if key.is_some() && share != (0, 1) {
            return Err(PyValueError::new_err("give either a key or a share"));
        }
        let (stream, to_tail) = (self.get()?, until == Some("tail"));
        let mut options = ReadOptions {
            from: self.start(Some(start))?,
            until_or_later: to_tail,
            key: key.map(|key| bytes(&key).map(<[u8]>::to_vec)).transpose()?,
            until: until.filter(|_| !to_tail).map(|token| self.position(token)).transpose()?,
            keys: KeyShare::new(share.0, share.1).map_err(exception)?.keys(),
            ..ReadOptions::default()
        };
        Ok(Call::new(async move {
            if to_tail {
                options.until = Some(stream.tail().await?);
            }
            stream.reader(options).await.map(Reader::new)
        }))
    }

    fn sink(&self, group: String, #[pyo3(from_py_with = keywords)] options: SinkArguments) -> PyResult<Call> {
        let SinkArguments {
            slots: Number(slots),
            start,
            name,
            max_batch_events: Number(max_batch_events),
            member_timeout,
            batch_timeout,
        } = options;
        let start = self.start(start)?;
        let options = SinkOptions {
            slots,
            start,
            name,
            max_batch_events,
            member_timeout: seconds(member_timeout)?,
            batch_timeout: batch_timeout.map(seconds).transpose()?,
        };
        let stream = self.get()?;
        Ok(Call::new(async move { stream.sink(&group, options).await.map(Sink::new) }))
    }

    fn worker(
        &self,
        client: &Client,
        others: Vec<PyRef<'_, Self>>,
        group: String,
        #[pyo3(from_py_with = keywords)] options: StageOptions,
        stop: &Stop,
    ) -> PyResult<Call> {
        let mode = match options.mode.as_str() {
            "worker" => CommitMode::Worker,
            "aligned" => CommitMode::Aligned,
            "stage" => CommitMode::Stage,
            other => {
                return Err(PyValueError::new_err(format!("mode is worker, aligned or stage, not {other}")));
            }
        };
        let state_from = match (options.state_from_stream, options.state_from_group) {
            (None, None) => None,
            (Some(name), None) => Some(StateOrigin::Stream(name.parse().map_err(exception)?)),
            (None, Some(name)) => Some(StateOrigin::Group(name.parse().map_err(exception)?)),
            (Some(_), Some(_)) => {
                return Err(PyValueError::new_err("give state_from_stream or state_from_group, not both"));
            }
        };
        let options = WorkerOptions {
            state_from,
            name: options.name,
            commit_every: seconds(options.commit_every)?,
            mode,
            start: self.start(options.start)?,
            max_batch_events: options.max_batch_events.0,
            transaction_timeout: seconds(options.transaction_timeout)?,
            member_timeout: seconds(options.member_timeout)?,
            batch_timeout: options.batch_timeout.map(seconds).transpose()?,
            state_memory_bytes: options.state_memory_bytes.0,
            state_folder: options.state_folder,
            // A batch is finished only when Python asks for the next, and all its calls have succeeded.
            explicit_finish: true,
            ..WorkerOptions::default()
        };
        let sources = [self].into_iter().chain(others.iter().map(|other| &**other)).map(Self::get);
        let (client, sources) = (client.get()?, sources.collect::<PyResult<Vec<_>>>()?);
        let (stopping, may_load) = (stop.get()?, options.state_from.is_some());
        Ok(Call::new(async move {
            let (sources, mut stop) = (Vec::from_iter(&sources), stopping.subscribe());
            // A load may take long, and goes on from its last commit in the next worker.
            let worker = tokio::select! {
                biased;
                _ = stop.wait_for(|&stopping| stopping), if may_load => return Ok(None),
                joined = client.worker(&group, &sources, options) => joined?,
            };
            Ok(Some(Worker::new(worker, client, stopping)))
        }))
    }
}

fn parse_generation(text: String) -> PyResult<GenerationInStream> {
    text.try_into().map_err(PyValueError::new_err)
}
