//! Every scenario, under a few hundred seeds. `make soak` runs many more.

use std::process::Command;

use anabranch_sim::SCENARIOS;

/// Gives what it printed, which includes a hash of every run's trace.
fn simulate(scenario: &str, seeds: u64, threads: Option<&str>) -> String {
    let mut sim = Command::new(env!("CARGO_BIN_EXE_anabranch-sim"));
    sim.args([scenario, "--seeds", &seeds.to_string()]).envs(threads.map(|threads| ("SIM_THREADS", threads)));
    let output = sim.output().unwrap();
    let printed = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{printed}");
    printed
}

#[test]
fn ledgers_keep_their_promises_and_every_rare_path_is_reached() {
    assert!(simulate("ledger", 400, None).contains("400 seeds passed"));
}

#[test]
fn a_cluster_that_is_created_in_a_storm_keeps_its_promises() {
    assert!(simulate("init", 300, None).contains("300 seeds passed"));
}

#[test]
fn the_whole_store_keeps_its_promises_and_every_uncommon_path_is_reached() {
    assert!(simulate("pipeline", 300, None).contains("300 seeds passed"));
}

#[test]
fn no_late_copy_of_any_call_undoes_what_was_answered_and_every_call_is_copied() {
    assert!(simulate("redelivery", 300, None).contains("300 seeds passed"));
}

#[test]
fn no_balance_drifts_and_every_timer_fires_once() {
    assert!(simulate("stateful", 200, None).contains("200 seeds passed"));
}

#[test]
fn an_original_loses_nothing_to_a_copy_that_is_made_at_any_moment_and_shares_its_storage() {
    assert!(simulate("copies", 100, None).contains("100 seeds passed"));
}

#[test]
fn every_balance_is_right_once_a_lost_site_is_restored_and_the_outboxes_are_replayed() {
    assert!(simulate("restore", 100, None).contains("100 seeds passed"));
}

#[test]
fn an_offline_backup_has_all_that_was_acknowledged_whenever_the_site_stopped() {
    for scenario in ["offline", "offline-pipeline"] {
        assert!(simulate(scenario, 150, None).contains("150 seeds passed"));
    }
}

#[test]
fn one_seed_twice_gives_the_same_trace_and_another_seed_does_not() {
    for scenario in SCENARIOS {
        let [first, again, other] = [1, 1, 2].map(|seed| scenario.run_seed(seed).unwrap());
        assert_eq!(first, again);
        assert_ne!(first.trace, other.trace);
    }
}

/// Chance that escapes the seed may show in only one seed in a hundred.
#[test]
fn hundreds_of_ledger_seeds_repeat_exactly() {
    assert_eq!(simulate("ledger", 400, None), simulate("ledger", 400, None));
}

#[test]
fn separate_processes_give_the_same_traces() {
    for scenario in SCENARIOS {
        assert_eq!(simulate(scenario.name, 24, Some("3")), simulate(scenario.name, 24, Some("4")));
    }
}

#[test]
fn an_original_keeps_its_storage_after_it_has_met_a_copys_badge() {
    let copies = SCENARIOS.iter().find(|scenario| scenario.name == "copies").unwrap();
    copies.run_seed(7_008_816).unwrap();
}

#[test]
fn an_event_for_a_copy_is_not_stored_in_the_original() {
    let copies = SCENARIOS.iter().find(|scenario| scenario.name == "copies").unwrap();
    copies.run_seed(840_210_008).unwrap();
}
