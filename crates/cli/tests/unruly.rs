//! The client's unruly application, on real processes. Each of its programs has a thread, and it takes real signals.

#[path = "../../client/tests/edges/unruly/bank.rs"]
mod bank;
#[path = "../../client/tests/edges/unruly/misdeeds.rs"]
mod misdeeds;
#[path = "../../client/tests/edges/unruly/programs.rs"]
mod programs;

use std::time::Duration;

use anabranch_client::Client;
use anabranch_platform::Env;
use anabranch_processes::Plan;
use bank::{Bank, ORIGINS, Origin, ROLES};
use misdeeds::Misdeeds;
use rustix::process::{Signal, getpid, kill_process};
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};

const PACE: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(200);

fn require_whole_books(runtime: &Runtime, hosts: &str, origin: Origin) {
    let _entered = runtime.enter();
    let (misdeeds, client) = (Misdeeds::new(Env::real()), runtime.block_on(Client::connect(hosts)).unwrap());
    let bank = &runtime.block_on(Bank::open(&misdeeds, client, origin, Default::default(), PACE, PATIENCE));
    let mut signals = signal(SignalKind::user_defined1()).unwrap();
    std::thread::scope(|scope| {
        let threads =
            Vec::from_iter((0..ROLES).map(|role| scope.spawn(move || runtime.block_on(bank.play(role)))));
        while !threads.iter().all(|it| it.is_finished()) {
            match runtime.block_on(misdeeds.env.timeout(50 * PACE, signals.recv())) {
                Some(_) if misdeeds.one_in(1) => misdeeds.signal.notify_waiters(),
                Some(_) => {}
                None => kill_process(getpid(), Signal::USR1).unwrap(),
            }
        }
    });
    assert_eq!(runtime.block_on(bank.audit()), Ok(()), "from the start {origin:?}");
}

#[test]
fn an_unruly_application_with_threads_and_signals_books_each_transfer_whole_and_once() {
    let (folder, runtime) = (tempfile::TempDir::new().unwrap(), &Runtime::new().unwrap());
    let cluster = Plan::new(env!("CARGO_BIN_EXE_anabranch"), folder.path()).start().unwrap();
    let hosts = &cluster.hosts();
    std::thread::scope(|scope| {
        for origin in ORIGINS {
            scope.spawn(move || require_whole_books(runtime, hosts, origin));
        }
    });
}
