//! Prometheus's text format. Labels hold only checked names, so nothing needs escaping.

use std::collections::BTreeMap;
use std::fmt;

use anabranch_model::Latencies;
use anabranch_platform::{Metric, Reading};

#[derive(Default)]
pub struct Exposition(BTreeMap<&'static str, Family>);

struct Family {
    help: &'static str,
    kind: &'static str,
    /// What follows the metric's name on each line.
    samples: Vec<String>,
}

impl Exposition {
    pub fn extend(&mut self, readings: impl IntoIterator<Item = Reading>) {
        for Reading { metric, label, value } in readings {
            let label =
                label.map(|(label, subject)| format!(r#"{{{label}="{subject}"}}"#)).unwrap_or_default();
            let kind = if metric.name.ends_with("_total") { "counter" } else { "gauge" };
            self.samples(metric, kind).push(format!("{label} {value}"));
        }
    }

    /// One that is empty is left out, as it belongs to another role.
    pub fn add_histogram(&mut self, metric: Metric, latencies: &Latencies) {
        if *latencies == Latencies::default() {
            return;
        }
        let seconds = |us: u64| (us as f64 / 1e6).to_string();
        let bounds = Latencies::BOUNDS_US.map(seconds).into_iter().chain(["+Inf".into()]);
        let (samples, mut so_far) = (self.samples(metric, "histogram"), 0);
        for (bound, count) in bounds.zip(latencies.counts) {
            so_far += count;
            samples.push(format!(r#"_bucket{{le="{bound}"}} {so_far}"#));
        }
        samples.extend([format!("_sum {}", seconds(latencies.sum_us)), format!("_count {so_far}")]);
    }

    fn samples(&mut self, Metric { name, help }: Metric, kind: &'static str) -> &mut Vec<String> {
        &mut self.0.entry(name).or_insert(Family { help, kind, samples: Vec::new() }).samples
    }
}

impl fmt::Display for Exposition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(name, Family { help, kind, samples })| {
            writeln!(f, "# HELP anabranch_{name} {help}\n# TYPE anabranch_{name} {kind}")?;
            samples.iter().try_for_each(|sample| writeln!(f, "anabranch_{name}{sample}"))
        })
    }
}
