//! The benchmark: an exactly-once pipeline under load and faults, with every event checked. See `testing/bench/README.md`.
//!
//! A run has *parts*, which are machines' [`servers`] and shares of the [`load`], and a [`director`] that keeps them in
//! step over a [`link`]. Each part records a [`history`]. The merged history is all that [`check`] and [`report`] see.
#![expect(clippy::disallowed_methods, reason = "the benchmark measures real time on real machines")]

mod affliction;
mod certs;
mod check;
mod clock;
mod commands;
mod director;
mod events;
mod floor;
mod history;
#[cfg(feature = "kafka")]
mod kafka;
mod link;
mod load;
mod meter;
mod plain;
mod report;
mod scratch;
mod servers;
mod store;
mod threads;
mod warnings;
mod workload;

use std::process::exit;

use clap::Parser;
use tokio::signal::unix::{SignalKind, signal};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PASSED: i32 = 0;
const MISSED: i32 = 1;
const COULD_NOT_RUN: i32 = 2;

fn main() {
    anabranch_memory::allocator::keep_freed_memory();
    let command = commands::Command::parse();
    warnings::show();
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report_panic(panic);
        end(COULD_NOT_RUN)
    }));
    end(match end_on_signals().and_then(|()| command.run()) {
        Ok(true) => PASSED,
        Ok(false) => MISSED,
        Err(error) => {
            eprintln!("error: {error:#}");
            COULD_NOT_RUN
        }
    })
}

fn end(code: i32) -> ! {
    scratch::sweep();
    exit(code)
}

fn end_on_signals() -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    for kind in [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()] {
        let mut signals = runtime.block_on(async { signal(kind) })?;
        runtime.spawn(async move {
            signals.recv().await;
            end(COULD_NOT_RUN)
        });
    }
    std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
    Ok(())
}
