//! Calls from one Kafka listener to another. They go through the other's host, so they need no port or credentials of their own.

use std::sync::Arc;

use anabranch_model::{Error, Result};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, mpsc, oneshot};

/// A listener starts on each call at once, so more than this wait only if its thread is stuck.
const MAX_WAITING_CALLS: usize = 1024;

/// Only for nodes. The host passes it on unread, and the reply too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CallListener(pub Bytes);

type Waiting = (CallListener, oneshot::Sender<Bytes>);

/// Shared by a host and the listener in its process.
#[derive(Clone, Debug)]
pub struct ListenerInbox(Arc<(mpsc::Sender<Waiting>, Mutex<mpsc::Receiver<Waiting>>)>);

impl Default for ListenerInbox {
    fn default() -> Self {
        let (sender, receiver) = mpsc::channel(MAX_WAITING_CALLS);
        Self(Arc::new((sender, receiver.into())))
    }
}

impl ListenerInbox {
    pub async fn call(&self, call: CallListener) -> Result<Bytes> {
        let (reply, replied) = oneshot::channel();
        self.0
            .0
            .try_send((call, reply))
            .map_err(|_| Error::Unavailable("the Kafka listener is behind".into()))?;
        replied.await.map_err(|_| Error::Interrupted("the Kafka listener gave no answer".into()))
    }

    pub async fn next(&self) -> Waiting {
        self.0.1.lock().await.recv().await.expect("the inbox has a sender")
    }
}
