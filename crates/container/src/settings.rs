//! How a host behaves, and how its memory is shared out.

use std::time::Duration;

use anabranch_ledger::LogSettings;
use anabranch_model::Address;
use anabranch_wire::calls::events::ListenerInbox;

use crate::tuning::{MEMORY_BYTES_PER_SHADOW, MEMORY_BYTES_PER_WRITER, PROMPT_UPLOADS_FACTOR};

#[derive(Clone, Debug)]
pub struct Settings {
    /// How many containers it has when no host is down.
    pub containers: u32,
    /// How many shards take its datagrams, and how many others serve its connections. Each container has two of its own.
    pub shards: usize,
    /// The most that the process should use. The cache, the queues and the index each get a share.
    pub memory_bytes: u64,
    pub log: LogSettings,
    /// How long another node that owes an answer may be silent.
    pub rpc_timeout: Duration,
    /// How long a container works at one batch of the controller's orders. It is sent the rest again.
    pub time_slice: Duration,
    /// How many pieces a container merges, or appends it takes or records, before it lets other work in. The default takes up to a millisecond.
    pub pieces_per_step: usize,
    /// A busy container writes to its log this often, or more often for a stage with short commits. A quiet one writes at once.
    pub gather: Duration,
    /// The same, for appends that are relayed to another host. They leave just before its container writes, if they
    /// are found to arrive in time that way.
    pub relay_gather: Duration,
    /// The usual size of the window for transactions and pulls. It follows the log's speed, within a factor of four.
    pub bulk_window_bytes: u64,
    /// A stream is tiered when it has this much in the log, or has had anything there for `tier_after`.
    pub object_bytes: u64,
    pub tier_after: Duration,
    /// Whether new objects are compressed, if their events allow. Both kinds are always read.
    pub compresses_objects: bool,
    /// How many objects a container uploads at once, unless they are small or the storage is prompt.
    pub uploads: usize,
    /// A segment's index is paged out in pages of at least this many extents.
    pub page_extents: usize,
    /// How long tiered events stay in the cache, if there is room. Transactions are read only when they commit.
    pub cache_for: Duration,
    /// How often objects that retention has released are deleted.
    pub collect_interval: Duration,
    /// How fast each container reads its objects back, to look for damage. With 0 it never does.
    pub scrub_bytes_per_second: u64,
    /// From the beginning of one such pass to the next, unless a pass takes longer.
    pub scrub_interval: Duration,
    /// Whether it looks for a copy of its cluster on the same storage. Only the simulator turns this off, to show that an
    /// undetected copy destroys nothing (journal/object-identity.md).
    pub looks_for_copies: bool,
    /// An operator's word that the registry is the right one, even if it lists no log server that the host has known.
    pub accepts_moved_log_servers: bool,
    /// How long an anonymous writer's retries can be checked, unless there are more than `max_writers`.
    pub marks_for: Duration,
    /// The most anonymous writers that a container remembers, and the most named ones that it accepts, for all clients.
    pub max_writers: usize,
    /// With this many shadows, a container refuses appends that would begin another shadow.
    pub max_shadows: usize,
    /// Where Kafka's clients reach the listener that runs beside it, if one does, and where other listeners' calls go.
    pub kafka: Option<(Address, ListenerInbox)>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            containers: 1,
            shards: 2,
            kafka: None,
            memory_bytes: 4_000_000_000,
            log: LogSettings::default(),
            rpc_timeout: Duration::from_secs(1),
            time_slice: Duration::from_millis(25),
            pieces_per_step: 512,
            gather: Duration::from_millis(10),
            relay_gather: Duration::from_millis(10),
            bulk_window_bytes: 1 << 20,
            object_bytes: 16 << 20,
            tier_after: Duration::from_secs(10),
            compresses_objects: true,
            uploads: 2,
            page_extents: 256,
            cache_for: Duration::from_secs(15),
            collect_interval: Duration::from_secs(5),
            scrub_bytes_per_second: 4_000_000,
            scrub_interval: Duration::from_secs(86_400),
            looks_for_copies: true,
            accepts_moved_log_servers: false,
            marks_for: Duration::from_secs(3600),
            max_writers: 400_000,
            max_shadows: 2_000_000,
        }
    }
}

impl Settings {
    /// Cuts down what each container holds, so that a host with this much memory can take over two others'.
    #[must_use]
    pub fn within(mut self, memory_bytes: u64) -> Self {
        self.memory_bytes = memory_bytes;
        self.object_bytes = self.object_bytes.min(memory_bytes / 48);
        self.log.max_lag_bytes = self.log.max_lag_bytes.min(memory_bytes / 24);
        self.max_writers = self.max_writers.min((memory_bytes / MEMORY_BYTES_PER_WRITER) as usize);
        self.max_shadows = self.max_shadows.min((memory_bytes / MEMORY_BYTES_PER_SHADOW) as usize);
        self
    }

    /// Each container's, while no host is down.
    fn own_share_bytes(&self) -> u64 {
        self.memory_bytes / u64::from(self.containers.max(1))
    }

    /// How many large objects a container uploads at once to prompt storage.
    pub(crate) fn most_uploads(&self) -> usize {
        ((self.own_share_bytes() / 24 / self.object_bytes.max(1)) as usize)
            .clamp(self.uploads, self.uploads * PROMPT_UPLOADS_FACTOR)
    }

    /// For each of so many containers. Their uploads and their logs' windows come out of it, as far as they can.
    pub fn cache_bytes(&self, containers: u64) -> u64 {
        let working_bytes = self.most_uploads() as u64 * self.object_bytes + self.log.max_lag_bytes;
        let share_bytes = self.memory_bytes / 5 / containers.max(1);
        (2 * share_bytes).saturating_sub(working_bytes).max(share_bytes)
    }

    /// For one container's appends that wait for room, and again for all that are being relayed.
    pub fn queue_bytes(&self) -> u64 {
        self.memory_bytes / 32
    }

    /// For deliveries that are not yet queued for their readers. Beyond it they are small, and are not held back.
    pub fn unsent_bytes(&self) -> u64 {
        (self.memory_bytes / 8).max(64 << 20)
    }

    /// For the tickets of one master key. Each has a replay window here, which takes about 200 bytes with its key.
    pub fn max_tickets(&self) -> u64 {
        (self.memory_bytes / 2048).max(4096)
    }

    /// For one container's appends that wait to bypass the log.
    pub(crate) fn bypass_bytes(&self) -> u64 {
        (self.own_share_bytes() / 24).max(2 * self.object_bytes).min(self.memory_bytes / 24)
    }

    /// For one container's extents in the log. Their number also bounds a snapshot, and so a takeover's time.
    pub(crate) fn max_logged_extents(&self) -> u64 {
        (self.memory_bytes / 512).min(2_000_000)
    }
}
