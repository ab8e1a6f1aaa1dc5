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
mod disk;
mod env;
mod handshakes;
mod helper_threads;
mod level;
mod lull;
mod metrics;
mod movable_socket;
mod net;
mod real;
mod real_datagrams;
mod real_disk;
mod standby_thread;
mod task;
pub mod text;
mod time_slices;
mod timer_grid;
mod tls_layer;
mod token_bucket;
mod token_file;
mod urgent_thread;
mod wakefulness;

pub use backoff::Backoff;
pub use buffer::AlignedBuffer;
pub use confine::is_confined;
pub use descriptors::{DescriptorShares, MAX_HTTP_CONNECTIONS};
pub use disk::{Disk, DiskFile};
pub use env::{Env, Platform};
pub use level::{ClusterLevel, not_finalised};
pub use lull::{Damper, Lull};
pub use metrics::{HealthReport, Metric, Metrics, Reading, Timing};
pub use net::{DatagramRole, DatagramSocket, Listener, OutgoingDatagrams, Socket};
pub use real_disk::RealDisk;
pub use standby_thread::run_with_standby;
pub use task::Task;
pub use time_slices::{TimeShare, TimeSlices};
pub use tls_layer::{Caller, TlsLayer};
pub use token_bucket::TokenBucket;
pub use token_file::{TokenFile, TokenInUse};
pub use wakefulness::MAIN_THREAD;

#[macro_export]
macro_rules! xon { ($n:literal) => {{ static X: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var($n).is_ok()); *X }} }
pub fn xt(name: &'static str, key: u64) { xt2(name, key, 0) }
pub fn xt2(name: &'static str, key: u64, more: u64) {
    use std::io::Write;
    static S: parking_lot::Mutex<Vec<(u64, &'static str, u64, u64)>> = parking_lot::Mutex::new(Vec::new());
    static O: std::sync::Once = std::sync::Once::new();
    if !xon!("X_TRACE") || key % 5 != 0 { return; }
    O.call_once(|| { std::thread::spawn(|| {
        let mut f = std::io::BufWriter::new(std::fs::File::create(format!("{}/{}", std::env::var("X_TRACE").unwrap(), std::process::id())).unwrap());
        loop { std::thread::sleep(std::time::Duration::from_millis(500));
            let n = Vec::with_capacity(20000); let v = std::mem::replace(&mut *S.lock(), n);
            for (t, n, k, m) in v { writeln!(f, "{t} {n} {k} {m}").unwrap(); } f.flush().unwrap(); }
    }); });
    let t = std::time::SystemTime::now().duration_since(std::time::UNIX_EPOCH).unwrap().as_micros() as u64;
    S.lock().push((t, name, key, more));
}

pub struct XT(pub &'static str, pub std::time::Instant);
impl Drop for XT { fn drop(&mut self) { let d = self.1.elapsed().as_micros() as u64; if d > 500 { xt2(self.0, 0, d) } } }
