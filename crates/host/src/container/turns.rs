//! Keeps bulk work from burying the terminals.
//!
//! An append passes through a host's thread several times, and waits each time for everything else that is ready.
//! So backlogged readers, tiering and carrying work in small steps, and take turns: one step, then a look at every
//! socket. They still get all of the thread's idle time.

#[derive(Default)]
pub(crate) struct Turns(tokio::sync::Mutex<()>);

impl Turns {
    pub async fn wait(&self) {
        let _turn = self.0.lock().await;
        tokio::task::yield_now().await;
    }
}
