//! Kafka's settings. They are all in one file, so that what is published is what is used.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::history::Store;
use crate::servers::Registry;

const PUBLISHED: &str = include_str!("../../kafka/settings.properties");

pub struct Settings {
    /// By whose they are, and then by name.
    values: BTreeMap<String, BTreeMap<String, String>>,
    pub store: Store,
    /// Only Anabranch has one.
    pub registry: Registry,
    pub warm_up: Duration,
    pub warm_up_events_per_s: f64,
    pub brokers_java: Vec<String>,
    pub producers_java: Vec<String>,
}

impl Settings {
    pub fn new(store: Store, registry: Registry, overrides: &[String]) -> Result<Self> {
        let mut values = BTreeMap::<String, BTreeMap<String, String>>::new();
        let published = PUBLISHED.lines().filter(|line| !line.is_empty() && !line.starts_with('#'));
        for line in published {
            let (whose, name, value) = split(line)?;
            values.entry(whose.into()).or_default().insert(name.into(), value.into());
        }
        for line in overrides {
            let (whose, name, value) = split(line)?;
            let known =
                values.get_mut(whose).with_context(|| format!("no setting starts with `{whose}.`"))?;
            ensure!(whose != "run" || known.contains_key(name), "there is no setting `run.{name}`");
            known.insert(name.into(), value.into());
        }
        let warm_up = Duration::from_secs(values["run"]["warm_up_s"].parse().context("run.warm_up_s")?);
        let warm_up_events_per_s =
            values["run"]["warm_up_events_per_s"].parse().context("run.warm_up_events_per_s")?;
        let [brokers_java, producers_java] = ["brokers_java", "producers_java"]
            .map(|name| values["run"][name].split_whitespace().map(String::from).collect());
        Ok(Self { values, store, registry, warm_up, warm_up_events_per_s, brokers_java, producers_java })
    }

    /// Where several have the same setting, the last one's counts.
    pub fn of(&self, whose: &[&str]) -> BTreeMap<&String, &String> {
        whose.iter().flat_map(|whose| &self.values[*whose]).collect()
    }
}

fn split(line: &str) -> Result<(&str, &str, &str)> {
    let parts = line.split_once('=').and_then(|(key, value)| Some((key.split_once('.')?, value)));
    let ((whose, name), value) = parts.with_context(|| format!("{line:?} is not WHOSE.NAME=VALUE"))?;
    Ok((whose, name, value))
}
