//! Connecting, and all that concerns the cluster rather than one stream.

use std::path::PathBuf;

use anabranch_client::{
    Address, Credentials, KeyState, ResetOptions, ResetTo, Result, Settings, StateReset, TxnId, TxnStatus,
};
use anabranch_model::{Error, PartName, Token};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use serde::Serialize;

use crate::call::Call;
use crate::error::{exception, keywords};
use crate::event::{Event, bytes, since_1970};
use crate::number::{Number, seconds, timestamp};
use crate::process::{Local, Process};
use crate::stream::{Stream, StreamOptions};
use crate::transaction::Transaction;

/// The keyword arguments of `anabranch.connect`. A new setting of the client goes there, here and in `settings`.
#[derive(FromPyObject)]
#[pyo3(from_item_all)]
pub struct ConnectOptions {
    ca: Option<PathBuf>,
    token: Option<String>,
    token_file: Option<PathBuf>,
    linger: Number<f64>,
    write_buffer_bytes: Number<u32>,
    write_deadline: Option<Number<f64>>,
    call_deadline: Option<Number<f64>>,
}

impl ConnectOptions {
    fn settings(self) -> PyResult<Settings> {
        let token = self.token.map(|token| token.parse()).transpose().map_err(exception)?;
        let credentials = match (token, self.token_file) {
            (Some(_), Some(_)) => {
                Err(anabranch_client::Error::Invalid("give token or token_file, but not both".into()))
            }
            (None, file) => Credentials::find_with_token_file(self.ca, file.as_deref()),
            (token, None) => Credentials::find(self.ca, token),
        };
        Ok(Settings {
            credentials: credentials.map_err(exception)?,
            linger: seconds(self.linger)?,
            write_buffer_bytes: self.write_buffer_bytes.0,
            write_deadline: self.write_deadline.map(seconds).transpose()?,
            call_deadline: self.call_deadline.map(seconds).transpose()?,
            ..Settings::default()
        })
    }
}

#[pyfunction]
pub fn connect(
    py: Python<'_>,
    addresses: &str,
    #[pyo3(from_py_with = keywords)] options: ConnectOptions,
) -> PyResult<Call> {
    let addresses: Vec<Address> =
        addresses.split(',').map(|text| text.trim().parse()).collect::<Result<_>>().map_err(exception)?;
    let (env, settings) = (&Process::current(py)?.env, options.settings()?);
    Ok(Call::new(async move {
        Ok(Client(Local::new(anabranch_client::Client::connect_with(env, &addresses, settings).await?)))
    }))
}

#[pyclass(frozen, module = "anabranch._native")]
pub struct Client(Local<anabranch_client::Client>);

impl Client {
    pub fn get(&self) -> PyResult<anabranch_client::Client> {
        self.0.get().cloned()
    }
}

#[pymethods]
impl Client {
    fn create_stream(
        &self,
        name: String,
        segments: Number<u32>,
        partitions: Option<Number<u32>>,
        #[pyo3(from_py_with = keywords)] options: StreamOptions,
    ) -> PyResult<Call> {
        let (client, settings) = (self.0.get()?.clone(), options.settings()?);
        Ok(Call::new(async move {
            let created = match partitions {
                Some(partitions) => {
                    client.create_topic(&name, partitions.0, Some(segments.0), settings).await
                }
                None => client.create_stream(&name, segments.0, settings).await,
            };
            created.map(Stream::new)
        }))
    }

    fn stream(&self, py: Python<'_>, name: String) -> PyResult<Call> {
        let client = self.0.get()?.clone();
        Call::lookup(py, async move { client.stream(&name).await.map(Stream::new) })
    }

    fn stream_to_write(&self, name: String) -> PyResult<Call> {
        let client = self.0.get()?.clone();
        Ok(Call::new(async move { client.stream_to_write(&name).await.map(Stream::new) }))
    }

    fn streams(&self, py: Python<'_>) -> PyResult<Call> {
        let client = self.0.get()?.clone();
        Call::lookup(py, async move { client.streams().await.map(json) })
    }

    fn cut(&self, py: Python<'_>, streams: Vec<PyRef<'_, Stream>>) -> PyResult<Call> {
        let client = self.0.get()?.clone();
        let streams: Vec<_> = streams.iter().map(|stream| stream.get()).collect::<PyResult<_>>()?;
        Call::lookup(py, async move { Ok(Token(client.cut(&Vec::from_iter(&streams)).await?).to_string()) })
    }

    fn join_positions(&self, positions: Vec<String>) -> PyResult<Call> {
        let client = self.0.get()?.clone();
        let tokens: Result<Vec<Token>, _> = positions.iter().map(|text| text.parse()).collect();
        Ok(Call::new(async move { Ok(client.join_tokens(tokens?).await?.to_string()) }))
    }

    fn rewind_position(&self, position: &str) -> PyResult<Call> {
        let (client, token) = (self.0.get()?.clone(), position.parse::<Token>());
        Ok(Call::new(async move { Ok(client.rewind_token(token?).await?.to_string()) }))
    }

    fn groups(&self, py: Python<'_>) -> PyResult<Call> {
        let client = self.0.get()?.clone();
        Call::lookup(py, async move { client.groups().await.map(json) })
    }

    fn delete_group(&self, name: String) -> PyResult<Call> {
        let client = self.0.get()?.clone();
        Ok(Call::new(async move { client.delete_group(&name).await }))
    }

    fn reset_group(
        &self,
        name: String,
        to: &Bound<'_, PyAny>,
        state: Option<&str>,
        dry_run: bool,
    ) -> PyResult<Call> {
        let to = match to.extract::<&str>() {
            Ok("head") => ResetTo::Head,
            Ok("tail") => ResetTo::Tail,
            Ok(token) => ResetTo::Cut(token.parse::<Token>().map_err(exception)?.0),
            Err(_) => ResetTo::Time(timestamp(to.extract()?)?),
        };
        let state = match state {
            None => None,
            Some("keep") => Some(StateReset::Keep),
            Some("clear") => Some(StateReset::Clear),
            Some(other) => return Err(PyValueError::new_err(format!("state is keep or clear, not {other}"))),
        };
        let client = self.get()?;
        Ok(Call::new(async move {
            client.reset_group(&name, ResetOptions { to, state, dry_run }).await.map(json)
        }))
    }

    fn evict_member(&self, group: String, member: String) -> PyResult<Call> {
        let client = self.get()?;
        Ok(Call::new(async move { client.evict_member(&group, &member).await }))
    }

    fn skip_event(&self, group: String, event: String) -> PyResult<Call> {
        let client = self.get()?;
        Ok(Call::new(async move {
            client
                .skip_event(&group, event.parse()?)
                .await
                .map(|skip| (Event::new(skip.event), skip.may_be_stored))
        }))
    }

    fn state_of(&self, py: Python<'_>, group: String, key: &Bound<'_, PyAny>) -> PyResult<Call> {
        let (client, key) = (self.0.get()?.clone(), bytes(key)?.to_vec());
        let plain = |KeyState { value, expires_at, timers }| {
            (value, expires_at.map(since_1970), Vec::from_iter(timers.into_iter().map(since_1970)))
        };
        Call::lookup(py, async move { Ok(client.state_of(&group, key).await?.map(plain)) })
    }

    fn begin(&self, timeout: Number<f64>) -> PyResult<Call> {
        let (client, timeout) = (self.0.get()?.clone(), seconds(timeout)?);
        Ok(Call::new(async move { Ok(Transaction::new(client.begin(timeout).await?, client)) }))
    }

    fn join(&self, txn: Number<u64>, part: Option<String>) -> PyResult<Call> {
        let client = self.0.get()?.clone();
        Ok(Call::new(async move {
            let part = part.map(|name| name.parse::<PartName>()).transpose()?;
            let transaction = client.join_transaction(TxnId(txn.0)).await?;
            if let Some(name) = part {
                transaction.name_part(name.as_str()).await?;
            }
            Ok(Transaction::new(transaction, client))
        }))
    }

    fn commit(
        &self,
        txn: Number<u64>,
        parts: Option<Vec<String>>,
        participants: Option<Number<u32>>,
    ) -> PyResult<Call> {
        let client = self.0.get()?.clone();
        Ok(Call::new(async move {
            match (parts, participants) {
                (Some(_), Some(_)) => Err(Error::Invalid("give `parts` or `participants`, not both".into())),
                (Some(parts), None) => Ok(client.commit_parts(TxnId(txn.0), &parts).await?.0),
                (None, _) => Ok(client.commit_expecting(TxnId(txn.0), participants.map(|it| it.0)).await?.0),
            }
        }))
    }

    fn wait_until_readable(&self, txn: Number<u64>) -> PyResult<Call> {
        let client = self.0.get()?.clone();
        Ok(Call::new(async move { Ok(client.wait_until_readable(TxnId(txn.0)).await?.0) }))
    }

    fn abort(&self, txn: Number<u64>) -> PyResult<Call> {
        let client = self.0.get()?.clone();
        Ok(Call::new(async move { client.abort(TxnId(txn.0)).await }))
    }

    fn outcome(&self, txn: Number<u64>) -> PyResult<Call> {
        let client = self.0.get()?.clone();
        Ok(Call::new(async move {
            Ok(match client.outcome(TxnId(txn.0)).await? {
                TxnStatus::Open => "open",
                TxnStatus::Preparing => "preparing",
                TxnStatus::Committing => "committing",
                TxnStatus::Committed(_) => "committed",
                TxnStatus::Aborted(_) => "aborted",
                TxnStatus::Forgotten => "forgotten",
            })
        }))
    }
}

pub fn json(description: impl Serialize) -> String {
    serde_json::to_string(&description).expect("a description is valid JSON")
}
