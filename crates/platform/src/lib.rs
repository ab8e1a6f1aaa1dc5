//! The seam between Anabranch and the machine it runs on.
//!
//! Every node gets its time, chance, tasks and sockets from an [`Env`]. In production that is tokio and the
//! operating system. In the simulator it is one thread and one seed. The code above is the same in both.
//! A node that keeps a journal is also handed a [`Disk`].
//!
//! Three habits keep a simulated run repeatable: `tokio::select!` is always `biased`, hash maps have a fixed
//! hasher, and of tokio only `sync`, `select!`, `yield_now` and the I/O traits are used directly.

mod accepted;
mod alarm;
mod backoff;
mod buffer;
mod confine;
mod datagram_batches;
mod descriptors;
mod dialer;
mod disk;
mod env;
mod handshakes;
mod isolated;
mod lazy_timers;
mod level;
mod lull;
mod memo;
mod metrics;
mod movable_socket;
pub mod nap;
mod net;
mod packing;
mod real;
mod real_datagrams;
mod real_disk;
mod resolver;
mod shard;
mod standby_thread;
mod task;
pub mod text;
mod threads;
mod time_slices;
mod timer_grid;
mod tls_layer;
mod token_bucket;
mod token_file;
mod wakefulness;
pub mod whole_file;

/// Makes an `async fn` give a boxed future, which is compiled once, in its own crate.
///
/// Otherwise its body is compiled again in every codegen unit that awaits it. Use it on a large function that other crates
/// reach. It costs an allocation for each call, so keep it off the path of an event.
pub use async_recursion::async_recursion as boxed;
pub use backoff::Backoff;
pub use buffer::AlignedBuffer;
pub use confine::is_confined;
pub use descriptors::{DescriptorShares, MAX_HTTP_CONNECTIONS, raise_descriptor_limit};
pub use disk::{Disk, DiskFile};
pub use env::{Env, Platform};
pub use level::{ClusterLevel, not_finalised};
pub use lull::{Damper, Lull, LullReader};
pub use memo::{Memo, MemoKind};
pub use metrics::{HealthReport, Metric, Metrics, Reading, Timing};
pub use net::{DatagramRole, DatagramSocket, Listener, OutgoingDatagrams, Socket, StopProbing};
pub use real_disk::RealDisk;
pub use resolver::Resolver;
pub use shard::{Priority, Shard};
pub use standby_thread::run_with_standby;
pub use task::Task;
pub use threads::MOST_THREADS;
pub use time_slices::{TimeShare, TimeSlices};
pub use tls_layer::{Caller, TlsLayer};
pub use token_bucket::TokenBucket;
pub use token_file::{TokenFile, TokenInUse};
