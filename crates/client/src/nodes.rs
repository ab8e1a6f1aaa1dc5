//! For operators: taking hosts and log servers out of service. It takes admin rights to the whole cluster.
//!
//! The calls that wait do so for as long as it takes, and tell `progress` what for, whenever that changes.
//! Dropping one stops only the waiting.

use anabranch_model::{Error, NodeName, Result, TxnId};
use anabranch_wire::calls::control::{
    ChangeNode, GetDrain, GetLogServerRevision, GetPending, GiveUpPieces, NodeChange, NodeRole, Pending,
    RotateKey,
};
use anabranch_wire::calls::log_server::WaitId;
use anabranch_wire::calls::releases::{GetReleases, Releases};

use crate::Client;
use crate::transport::Wait;
use crate::tuning::PROGRESS_POLL_INTERVAL;

impl Client {
    /// Moves a node's work elsewhere, and waits until it is safe to stop. Refused if too few would remain.
    /// If someone undrains the node meanwhile, this ends with an error.
    pub async fn drain_node(
        &self,
        role: NodeRole,
        name: &str,
        progress: impl FnMut(&[String]),
    ) -> Result<()> {
        let request = GetDrain { role, name: name.parse()?, wait: WaitId(self.hosts.env.secret()) };
        self.change_node(role, name, NodeChange::Drain).await?;
        self.follow(|| self.hosts.query(&request), progress).await.map_err(Error::in_doubt)
    }

    /// Lets a node have work again. [`Client::wait_until_whole`] tells when it has.
    pub async fn undrain_node(&self, role: NodeRole, name: &str) -> Result<()> {
        self.change_node(role, name, NodeChange::Undrain).await.map(drop)
    }

    /// Drains a node, running or dead, and takes it out of the cluster. If it is started again, it joins again.
    pub async fn remove_node(
        &self,
        role: NodeRole,
        name: &str,
        mut progress: impl FnMut(&[String]),
    ) -> Result<()> {
        self.drain_node(role, name, &mut progress).await?;
        self.follow(|| self.change_node(role, name, NodeChange::Remove), progress)
            .await
            .map_err(Error::in_doubt)
    }

    /// Waits until so many controllers run, every node that is not drained does its share, and every log has all
    /// its copies, which the log servers have read back since this call began. Then it is safe to restart any one node.
    pub async fn wait_until_whole(&self, controllers: u32, progress: impl FnMut(&[String])) -> Result<()> {
        let request = GetPending { controllers, wait: WaitId(self.hosts.env.secret()) };
        self.follow(|| self.hosts.query(&request), progress).await
    }

    /// Which release each node last started with, and which the clients run that are connected now. It takes the
    /// monitor right.
    pub async fn releases(&self) -> Result<Releases> {
        self.hosts.query(&GetReleases).await
    }

    /// Replaces the key that hosts vouch for transactions' writes with, and the master keys of datagrams. Every
    /// undecided transaction is aborted. **Returns the hosts that have not confirmed it**, and may still accept the old
    /// master keys.
    pub async fn rotate_key(&self) -> Result<Vec<NodeName>> {
        self.hosts.change(|request_id| RotateKey { request_id }).await
    }

    /// Gives up, for good, the pieces of a committed transaction that [`Client::status`] shows as unreadable. Each is
    /// read once more, and if that fails too, a marker takes its place, at which the segment's readers get an error.
    pub async fn give_up_pieces(&self, txn: TxnId) -> Result<()> {
        self.hosts.change(|request_id| GiveUpPieces { request_id, txn }).await
    }

    async fn change_node(&self, role: NodeRole, name: &str, change: NodeChange) -> Result<Pending> {
        let name: NodeName = name.parse()?;
        let read = || async {
            if (role, change) != (NodeRole::LogServer, NodeChange::Drain) {
                return Ok(None);
            }
            self.hosts
                .call_once(&GetLogServerRevision { name: name.clone() }, Wait::Suspicious)
                .await
                .map(Some)
        };
        let request = |request_id, seen| ChangeNode { request_id, role, name: name.clone(), change, seen };
        self.hosts.change_after(self.hosts.settings.call_deadline, read, request).await
    }

    async fn follow<F: Future<Output = Result<Pending>>>(
        &self,
        ask: impl Fn() -> F,
        mut progress: impl FnMut(&[String]),
    ) -> Result<()> {
        let mut told = Pending::new();
        loop {
            let pending = ask().await?;
            if pending.is_empty() {
                return Ok(());
            }
            if pending != told {
                progress(&pending);
                told = pending;
            }
            self.hosts.env.sleep(PROGRESS_POLL_INTERVAL).await;
        }
    }
}
