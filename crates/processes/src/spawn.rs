//! Starts children that the kernel kills when this process dies, even if they are frozen. (On Linux only.)
//!
//! The kernel ties a child to the *thread* that started it, so all are started by one thread that never ends.

use std::io;
use std::process::{Child, Command};
use std::sync::{Arc, LazyLock, Mutex, mpsc};

type Job = Box<dyn FnOnce() + Send>;

static PARENT_THREAD: LazyLock<mpsc::SyncSender<Job>> = LazyLock::new(|| {
    let (jobs, queue) = mpsc::sync_channel::<Job>(0);
    std::thread::spawn(move || queue.iter().for_each(|job| job()));
    jobs
});

/// A command that can be run any number of times.
pub(crate) struct Spawner(Arc<Mutex<Command>>);

impl Spawner {
    pub fn new(mut command: Command) -> Self {
        die_with_parent(&mut command);
        Self(Arc::new(Mutex::new(command)))
    }

    pub fn spawn(&self) -> io::Result<Child> {
        let (command, (done, child)) = (self.0.clone(), mpsc::sync_channel(1));
        let job = move || drop(done.send(command.lock().expect("spawning does not panic").spawn()));
        PARENT_THREAD.send(Box::new(job)).expect("the parent thread never ends");
        child.recv().expect("the parent thread never ends")
    }
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "only the child can ask for this, between fork and exec")]
fn die_with_parent(command: &mut Command) {
    use rustix::process::{Signal, getpid, getppid, set_parent_process_death_signal};
    use std::os::unix::process::CommandExt;

    let parent = getpid();
    let ask = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        let parent_lives = getppid() == Some(parent);
        if parent_lives { Ok(()) } else { Err(io::ErrorKind::BrokenPipe.into()) }
    };
    // SAFETY: `ask` only makes system calls. It neither allocates nor takes a lock.
    unsafe { command.pre_exec(ask) };
}

#[cfg(not(target_os = "linux"))]
fn die_with_parent(_: &mut Command) {}
