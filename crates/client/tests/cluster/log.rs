//! What the client has logged. A simulated world runs on its test's thread, so each thread's lines are kept apart.

use std::cell::RefCell;
use std::io;

thread_local! {
    static TEXT: RefCell<Vec<u8>> = RefCell::default();
}

pub struct Log;

impl Log {
    pub fn capture() -> Self {
        let subscriber = tracing_subscriber::fmt().with_env_filter("anabranch_client=warn");
        // An earlier test may have installed it.
        _ = subscriber.without_time().with_ansi(false).with_writer(|| Self).try_init();
        TEXT.take();
        Self
    }

    /// The lines since this was last called.
    pub fn take(&self) -> Vec<String> {
        String::from_utf8(TEXT.take()).unwrap().lines().map(String::from).collect()
    }
}

impl io::Write for Log {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        TEXT.with_borrow_mut(|text| text.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
