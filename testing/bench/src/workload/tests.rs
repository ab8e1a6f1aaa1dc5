use super::*;

impl Workload {
    pub fn from_toml(toml: &str) -> anyhow::Result<Self> {
        Self::new(Source { toml: toml.into(), load_factor: 1.0, seed: None })
    }
}

#[test]
fn every_shipped_workload_is_valid() {
    let root = std::path::Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads"));
    for folder in [root, &root.join("variants")] {
        let files =
            folder.read_dir().unwrap().map(|entry| entry.unwrap().path()).filter(|path| path.is_file());
        let valid = files.map(|file| Workload::from_toml(&std::fs::read_to_string(file).unwrap()));
        assert!(valid.map(Result::unwrap).count() >= 8);
    }
}

#[test]
fn integers_and_floats_stand_for_each_other() {
    let toml = r#"seed = 7.0
        hosts = 5.0
        duration_s = 1.5
        zipf = 1
        stages = [[2.0, 0.5e3, "stage", false]]
        faults = [{ at_s = 1, role = "stage1", action = "pause", count = 2.0 }]"#;
    let workload = Workload::from_toml(toml).unwrap();
    assert_eq!((workload.seed, workload.hosts, workload.faults[0].count), (7, 5, 2));
    assert_eq!(workload.drain_deadline(), Duration::from_millis(62_500));
}

#[test]
fn the_load_factor_multiplies_only_the_two_rates() {
    let toml = "load = [[0, 100], [10, 300]]\nautoscale = [2, 8, 50, 5]".into();
    let workload = Workload::new(Source { toml, load_factor: 2.0, seed: Some(9) }).unwrap();
    let (rate, autoscale) = (&workload.terminals.rate, workload.autoscale.unwrap());
    assert_eq!([rate.at(5.0), rate.at(50.0), autoscale.events_per_s], [400.0, 600.0, 100.0]);
    assert_eq!((workload.seed, autoscale.max_segments, workload.terminals.writers), (9, 8, 1000));
}

#[test]
fn every_kind_of_server_can_stutter_and_by_default_is_frozen_for_300_ms_of_500() {
    for role in ["owner", "log", "host", "controller"] {
        let toml = format!("faults = [{{ at_s = 1, role = '{role}', action = 'stutter' }}]");
        let rhythm = Workload::from_toml(&toml).unwrap().faults[0].rhythm.unwrap();
        let phases = [0, 299, 300, 499, 500, 1850].map(|age_ms| rhythm.phase(Duration::from_millis(age_ms)));
        assert_eq!(
            phases.map(|(frozen, until)| (frozen, until.as_millis())),
            [(true, 300), (true, 300), (false, 500), (false, 500), (true, 800), (false, 2000)]
        );
    }
}

#[test]
fn what_cannot_be_honoured_is_an_error() {
    let cases = r#"speed = 1
        hosts = 2
        hosts = 3.5
        duration_s = -1
        duration_s = nan
        load = []
        load = [[1, 10]]
        load = [[0, 10], [9, 10], [8, 10]]
        load = [[0, 10, 3]]
        burst = [10, 20, 0.5]
        burst = [10, 5]
        clients = 0
        hot = [[0, 10, 1, 0.5, 0], [9, 12, 1, 0.5, 0]]
        hot = [[0, 10, 1000001, 0.5, 0]]
        event_bytes = [[1, 63, 100]]
        event_bytes = [[1, 64, 1048577]]
        event_bytes = [[0, 64, 64]]
        direct_share = 1.1
        stages = [[1, 100, "solo", true]]
        stages = [[1, 0, "worker", true]]
        segments = [[0, 4], [500, 8]]
        autoscale = [8, 4, 100, 10]
        catchup = [[1, 4, 10]]
        faults = [{ role = "log", action = "crash" }]
        faults = [{ at_s = 1, role = "log", action = "crash", when = 2 }]
        faults = [{ at_s = 1, role = "log", action = "crash", mb_s = 2 }]
        faults = [{ at_s = 1, role = "owner", action = "wipe" }]
        faults = [{ at_s = 1, role = "host", action = "isolate" }]
        faults = [{ at_s = 1, role = "host", action = "crash", count = 4 }]
        faults = [{ at_s = 1, role = "stage4", action = "crash" }]
        faults = [{ at_s = 1, role = "stage1", action = "stutter" }]
        faults = [{ at_s = 1, role = "all", action = "stutter" }]
        faults = [{ at_s = 1, role = "log", action = "pause", stop_ms = 100 }]
        faults = [{ at_s = 1, role = "log", action = "pause", every_ms = 900 }]
        faults = [{ at_s = 1, role = "log", action = "stutter", stop_ms = 0 }]
        faults = [{ at_s = 1, role = "log", action = "stutter", stop_ms = 500 }]
        faults = [{ at_s = 1, role = "log", action = "stutter", every_ms = 300 }]
        commit_stall_s = -1
        faults = [{ at_s = 500, role = "all", action = "crash" }]"#;
    for case in cases.lines() {
        assert!(Workload::from_toml(case).is_err(), "accepted {case}");
    }
}

#[test]
fn time_of_inverts_events_before_through_ramps_steps_and_silence() {
    let rate = Rate::new(&[(0.0, 0.0), (10.0, 100.0), (10.0, 0.0), (20.0, 0.0), (20.0, 50.0), (30.0, 0.0)]);
    for time_s in [0.5, 9.0, 20.5, 29.0] {
        assert!((rate.time_of(rate.events_before(time_s)) - time_s).abs() < 1e-9);
    }
    assert_eq!(rate.events_before(40.0), 750.0);
    assert_eq!(rate.time_of(751.0), f64::INFINITY);
    assert_eq!(rate.extremes(5.0..=25.0), (0.0, 100.0));
}
