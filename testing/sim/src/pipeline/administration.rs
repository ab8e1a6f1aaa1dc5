//! All that administrators asked and were told, and an inspection that compares the cluster with it.
//!
//! Like the history, it is beyond the reach of faults.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_client::{Client, StreamSummary};
use anabranch_model::{ClientId, Resource, Result, StreamId, StreamSettings};
use anabranch_registry::Registry;
use anabranch_registry::records::{HostRecord, LogServerRecord};
use parking_lot::Mutex;

use super::history::{EventId, History, Moment};
use super::register::Register;
use super::workload::{DOOMED, MANAGED};

/// Of a group that one administrator has to itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum GroupState {
    #[default]
    Absent,
    Empty,
    Joined,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TokenState {
    #[default]
    Absent,
    Good,
    Revoked,
}

/// Things of one kind, by name. Each begins with the default value.
pub struct Registers<T> {
    what: &'static str,
    history: History,
    by_name: Mutex<BTreeMap<String, Register<T>>>,
}

impl<T: Clone + Default + PartialEq + std::fmt::Debug> Registers<T> {
    fn new(what: &'static str, history: &History) -> Self {
        Self { what, history: history.clone(), by_name: Mutex::default() }
    }

    pub fn of(&self, name: &str) -> Register<T> {
        let new = || Register::new(&self.history, T::default());
        self.by_name.lock().entry(name.into()).or_insert_with(new).clone()
    }

    fn names(&self) -> Vec<String> {
        self.by_name.lock().keys().cloned().collect()
    }

    fn see(&self, name: &str, asked: Moment, value: T) {
        self.of(name).see(&format!("the {} of {name}", self.what), asked, value);
    }

    fn check(&self) {
        self.names().iter().for_each(|name| self.of(name).check(&format!("the {} of {name}", self.what)));
    }
}

pub struct Administration {
    history: History,
    /// A creation sets them too. Each creation of [`DOOMED`] has settings of its own.
    pub settings: Registers<StreamSettings>,
    /// Only of [`MANAGED`], since nothing but administrators scales that.
    pub segments: Registers<u32>,
    pub groups: Registers<GroupState>,
    pub draining: Registers<bool>,
    pub tokens: Registers<TokenState>,
    /// By client, its quota of streams.
    pub quotas: Registers<Option<u64>>,
    /// When each stream's deletion was first answered.
    pub deletions: Mutex<BTreeMap<StreamId, Moment>>,
    /// What workers wrote in each life of each group on [`MANAGED`].
    pub group_lives: Mutex<BTreeMap<(String, u32), Vec<EventId>>>,
    /// The streams that have been seen under the name [`DOOMED`].
    doomed: Mutex<BTreeMap<StreamId, StreamSettings>>,
}

impl Administration {
    pub fn new(history: &History) -> Arc<Self> {
        Arc::new(Self {
            history: history.clone(),
            settings: Registers::new("configuration", history),
            segments: Registers::new("number of segments", history),
            groups: Registers::new("state", history),
            draining: Registers::new("drain flag", history),
            tokens: Registers::new("state", history),
            quotas: Registers::new("quota", history),
            deletions: Mutex::default(),
            group_lives: Mutex::default(),
            doomed: Mutex::default(),
        })
    }

    pub async fn inspect(&self, client: &Client, registry: &Registry) -> Result<()> {
        let asked = self.history.now();
        client.streams().await?.iter().for_each(|stream| self.see_stream(asked, stream));
        self.inspect_groups(client).await?;
        self.inspect_tokens(client).await?;
        self.inspect_quotas(client).await?;
        self.inspect_nodes(registry).await
    }

    async fn inspect_groups(&self, client: &Client) -> Result<()> {
        let (asked, groups) = (self.history.now(), client.groups().await?);
        for name in self.groups.names() {
            let state = match groups.iter().find(|group| group.name.as_str() == name) {
                None => GroupState::Absent,
                Some(group) if group.members.is_empty() => GroupState::Empty,
                Some(_) => GroupState::Joined,
            };
            self.groups.see(&name, asked, state);
        }
        Ok(())
    }

    async fn inspect_tokens(&self, client: &Client) -> Result<()> {
        let (asked, ids) = (self.history.now(), self.tokens.names());
        let tokens = if ids.is_empty() { Vec::new() } else { client.tokens().await? };
        let revoked = BTreeMap::from_iter(tokens.iter().map(|token| (token.id.to_string(), token.revoked)));
        for id in ids {
            let state = match revoked.get(&id) {
                None => TokenState::Absent,
                Some(false) => TokenState::Good,
                Some(true) => TokenState::Revoked,
            };
            self.tokens.see(&id, asked, state);
        }
        Ok(())
    }

    async fn inspect_quotas(&self, client: &Client) -> Result<()> {
        for name in self.quotas.names() {
            let (asked, table) = (self.history.now(), client.quotas().await?);
            let own = table.clients.get(&ClientId::of(&name.parse()?));
            self.quotas.see(&name, asked, own.and_then(|own| own.0.get(&Resource::Streams).copied()));
        }
        Ok(())
    }

    /// It looks in the registry, since the status shows only what the controller has heard so far.
    async fn inspect_nodes(&self, registry: &Registry) -> Result<()> {
        let asked = self.history.now();
        for (name, host) in registry.list::<HostRecord>().await?.entries {
            self.draining.see(&name, asked, host.value.draining);
        }
        for (name, server) in registry.list::<LogServerRecord>().await?.entries {
            self.draining.see(&name, asked, server.value.draining);
        }
        Ok(())
    }

    fn see_stream(
        &self,
        asked: Moment,
        &StreamSummary { ref name, id, settings, segments, .. }: &StreamSummary,
    ) {
        assert!(
            self.deletions.lock().get(&id).is_none_or(|&at| asked < at),
            "{name} {id} outlived its deletion"
        );
        self.settings.see(name.as_str(), asked, settings);
        if name.as_str() == MANAGED {
            self.segments.see(MANAGED, asked, segments);
        }
        if name.as_str() == DOOMED {
            self.see_doomed(id, settings);
        }
    }

    pub fn see_doomed(&self, id: StreamId, settings: StreamSettings) {
        let mut doomed = self.doomed.lock();
        doomed.insert(id, settings);
        let twins = Vec::from_iter(doomed.iter().filter(|(_, it)| **it == settings).map(|(id, _)| id));
        assert!(twins.len() == 1, "one creation made streams {twins:?}");
    }

    pub fn check_sightings(&self) {
        self.settings.check();
        self.segments.check();
        self.groups.check();
        self.draining.check();
        self.tokens.check();
        self.quotas.check();
    }
}
