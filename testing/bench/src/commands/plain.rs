//! `anabranch-bench plain`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use clap::Args;

#[cfg(not(feature = "kafka"))]
use super::args::NO_KAFKA;
use super::args::{SiteArgs, StoreArgs};
use super::output::publish;
use crate::history::Store;
#[cfg(feature = "kafka")]
use crate::kafka;
use crate::plain;

#[derive(Args)]
pub struct Plain {
    /// The writing stops after this long,
    #[arg(long, default_value = "15")]
    seconds: u64,

    /// or at about this many megabytes. The servers need up to four times as much disk
    #[arg(long, default_value = "5000")]
    mb: u32,

    #[arg(long, default_value = "4")]
    clients: u32,

    /// Where to write the report, in place of stdout
    #[arg(long, value_name = "FILE.json")]
    report: Option<PathBuf>,

    #[command(flatten)]
    site: SiteArgs,

    #[command(flatten)]
    store: StoreArgs,
}

impl Plain {
    pub fn run(self) -> Result<bool> {
        let workload = Arc::new(plain::workload(u64::from(self.mb) * 1_000_000, self.clients)?);
        let (store, folder, limit) =
            (self.store.store, self.site.folder()?, Duration::from_secs(self.seconds));
        let report = match store {
            Store::Anabranch => {
                let (site, subject) = plain::Anabranch::start(&workload, self.site.registry, &folder)?;
                plain::run(&workload, store, site, &subject, limit)?
            }
            #[cfg(feature = "kafka")]
            _ => {
                let settings = kafka::Settings::new(store, self.site.registry, &self.store.kafka_set)?;
                let (site, subject) = kafka::Plain::start(&workload, settings, &folder)?;
                plain::run(&workload, store, site, &subject, limit)?
            }
            #[cfg(not(feature = "kafka"))]
            _ => anyhow::bail!(NO_KAFKA),
        };
        publish(&report, self.report.as_deref()).map(|()| report.pass)
    }
}
