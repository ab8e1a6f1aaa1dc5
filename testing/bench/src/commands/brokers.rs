//! `anabranch-bench brokers`.

use anyhow::Result;

use super::args::StoreArgs;
use crate::{kafka, scratch};

pub fn run(StoreArgs { store, kafka_set }: StoreArgs) -> Result<()> {
    let settings = kafka::Settings::new(store, Default::default(), &kafka_set)?;
    kafka::lend_brokers(settings, &scratch::create(&std::env::temp_dir())?)
}
