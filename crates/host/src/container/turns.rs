//! Keeps bulk work from burying the terminals.
//!
//! An append passes through a host's thread several times, and waits each time for everything else that is ready.
//! So backlogged readers, tiering and carrying work in small steps, and take turns: one step, then a look at every
//! socket. They still get all of the thread's idle time.

/// How much bulk work is done between two looks.
const TURN_BYTES: u64 = 256 << 10;

/// The bytes worked on since the last look.
#[derive(Default)]
pub(crate) struct Turns(tokio::sync::Mutex<u64>);

impl Turns {
    /// Small steps share a turn, or a busy host would get less done the smaller they were.
    pub async fn wait(&self, bytes: u64) {
        let mut worked_bytes = self.0.lock().await;
        *worked_bytes += bytes;
        if *worked_bytes >= TURN_BYTES {
            *worked_bytes = 0;
            tokio::task::yield_now().await;
        }
    }
}
