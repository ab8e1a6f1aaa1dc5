//! Asks the leader how the cluster is, whichever controller this is.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use anabranch_model::{Error, LogId, Result, StreamName, Timestamp};
use anabranch_platform::Env;
use anabranch_registry::Registry;
use anabranch_registry::records::LogRecord;
use anabranch_wire::calls::control::{
    DescribeStream, GetCheckedStatus, GetStatus, GroupDescription, ListGroups, ListStreams, ListTxns, Status,
    StreamDescription, StreamSummary, TxnSummary,
};
use anabranch_wire::rpc::{Call, PeerSettings, Peers};
use tokio::sync::{Mutex, OnceCell};

/// However many are watching, the leader is asked no more often than this.
const FRESH_FOR: Duration = Duration::from_secs(1);
/// The hosts are made to look at long-term storage no more often than this, since each look may be charged for.
const STORAGE_FRESH_FOR: Duration = Duration::from_secs(4);
const PATIENCE: Duration = Duration::from_secs(3);

pub struct View {
    pub taken: Timestamp,
    pub status: Status,
    /// These need a quorum of the controller's log servers, and the status does not. So that is shown even when they cannot be.
    pub contents: Result<Contents>,
}

impl View {
    fn has_a_lag_of_0(&self) -> bool {
        self.contents.as_ref().is_ok_and(|it| it.groups.iter().any(|group| group.lag_bytes == 0))
    }
}

pub struct Contents {
    pub streams: Vec<StreamSummary>,
    pub groups: Vec<GroupDescription>,
    pub transactions: Vec<TxnSummary>,
}

struct Latest {
    /// Views are counted from 1, as they are begun.
    number: u64,
    stale_at: Instant,
    view: Result<Arc<View>>,
}

pub struct Lookout {
    pub(super) env: Env,
    pub(crate) registry: Registry,
    peers: OnceCell<Peers>,
    latest: Mutex<Option<Latest>>,
    views_begun: AtomicU64,
    storage_check_due: Mutex<Instant>,
    /// A description may be very large, and the leader charges no client for what a node asks.
    describing: Mutex<()>,
}

impl Lookout {
    pub fn new(env: &Env, registry: Registry) -> Arc<Self> {
        Arc::new(Self {
            env: env.clone(),
            registry,
            peers: OnceCell::new(),
            latest: Mutex::default(),
            views_begun: AtomicU64::new(0),
            storage_check_due: env.now().into(),
            describing: Mutex::default(),
        })
    }

    /// A lag of 0 speaks of all that was acknowledged before the request. So a view that has one serves only the requests
    /// that came before it was begun, and later ones wait for the next.
    pub async fn view(&self) -> Result<Arc<View>> {
        let begun_before = self.views_begun.load(SeqCst);
        let mut latest = self.latest.lock().await;
        if let Some(Latest { number, stale_at, view }) =
            latest.as_ref().filter(|it| self.env.now() < it.stale_at)
        {
            if *number > begun_before || !view.as_ref().is_ok_and(|it| it.has_a_lag_of_0()) {
                return view.clone();
            }
            self.env.sleep_until(*stale_at).await;
        }
        let (number, taken) = (self.views_begun.fetch_add(1, SeqCst) + 1, self.env.wall_clock());
        let view = match self.status().await {
            Ok(status) => Ok(Arc::new(View { taken, contents: self.contents().await, status })),
            Err(error) => Err(error),
        };
        latest.insert(Latest { number, stale_at: self.env.now() + FRESH_FOR, view }).view.clone()
    }

    async fn status(&self) -> Result<Status> {
        let mut due = self.storage_check_due.lock().await;
        if self.env.now() < *due {
            return self.ask(GetStatus).await;
        }
        *due = self.env.now() + STORAGE_FRESH_FOR;
        self.ask(GetCheckedStatus).await
    }

    async fn contents(&self) -> Result<Contents> {
        let (streams, groups, transactions) =
            tokio::try_join!(self.ask(ListStreams), self.ask(ListGroups { only: None }), self.ask(ListTxns))?;
        Ok(Contents { streams, groups, transactions })
    }

    pub(crate) async fn describe(&self, name: StreamName) -> Result<StreamDescription> {
        let busy = || Error::Unavailable("too many streams are being described".into());
        let _turn = self.env.timeout(PATIENCE, self.describing.lock()).await.ok_or_else(busy)?;
        self.ask(DescribeStream { name }).await
    }

    async fn ask<C: Call>(&self, request: C) -> Result<C::Reply> {
        let connect = async || {
            let settings =
                PeerSettings { cluster: Some(self.registry.cluster().await?), rpc_timeout: PATIENCE };
            Ok::<_, Error>(Peers::new(&self.env, settings))
        };
        let log =
            self.registry.read_within(PATIENCE, self.registry.get::<LogRecord>(&LogId::Controller)).await?;
        let log = log.filter(|it| it.value.has_owner());
        let leader = log.ok_or_else(|| Error::Unavailable("no controller leads yet".into()))?.value.owner;
        let peers = self.registry.read_within(PATIENCE, self.peers.get_or_try_init(connect)).await?;
        let reply = peers.get(&leader.address).expect_boot(leader.boot).call(&request);
        let error = match self.env.timeout(PATIENCE, reply).await {
            Some(Ok(reply)) => return Ok(reply),
            Some(Err(error)) => error,
            None => Error::NoLeader(format!("{} is silent", leader.node)),
        };
        Err(self.registry.explain_missing_leader(error).await)
    }
}
