//! Each target on random inputs. `SEEDS=from..to` tries others.

use anabranch_fuzz::{Dice, target};

fn attack(name: &str, seeds: u64) {
    let asked = std::env::var("SEEDS").unwrap_or(format!("0..{seeds}"));
    let (from, to) = asked.split_once("..").expect("SEEDS is from..to");
    for seed in from.parse().unwrap()..to.parse().unwrap() {
        println!("seed {seed}");
        let mut input = [0; 1500];
        fastrand::Rng::with_seed(seed).fill(&mut input);
        target(name)(Dice(&input));
    }
}

#[test]
fn no_call_or_position_from_a_client_harms_the_cluster() {
    attack("client-calls", 100);
}

#[test]
fn no_http_request_harms_a_host_or_is_answered_wrongly() {
    attack("http", 100);
}

#[test]
fn no_kafka_request_harms_a_host_or_spoils_a_topic() {
    attack("kafka-requests", 60);
}

#[test]
fn no_member_of_a_kafka_group_harms_a_host_or_another_group() {
    attack("kafka-groups", 60);
}

#[test]
fn no_kafka_batch_is_let_in_that_cannot_be_read() {
    attack("kafka-batches", 20_000);
}

#[test]
fn no_datagram_harms_a_host() {
    attack("datagrams", 50);
}

#[test]
fn no_encrypted_datagram_harms_a_host_and_none_that_is_changed_or_replayed_is_acted_on() {
    attack("encrypted-datagrams", 20);
}

#[test]
fn no_call_harms_a_log_server() {
    attack("log-server-calls", 100);
}

#[test]
fn no_call_harms_the_registry() {
    attack("registry-calls", 50);
}

#[test]
fn no_call_harms_the_file_store() {
    attack("file-store-calls", 200);
}

#[test]
fn no_hello_or_frame_harms_either_side() {
    attack("frames", 500);
}

#[test]
fn no_damage_to_one_journal_loses_an_entry() {
    attack("journal", 200);
}

#[test]
fn no_entry_makes_a_replay_panic() {
    attack("batches", 300);
}

#[test]
fn no_damage_to_objects_reaches_a_reader() {
    attack("objects", 50);
}

#[test]
fn no_compressed_object_is_misread_or_takes_more_memory_than_a_block() {
    attack("compressed-objects", 1000);
}

#[test]
fn no_event_token_or_record_is_misread() {
    attack("values", 20_000);
}

#[test]
fn no_damaged_backup_is_called_whole() {
    attack("backups", 50);
}

#[test]
fn no_call_about_compaction_state_or_backups_harms_the_cluster() {
    attack("table-calls", 30);
}

#[test]
fn no_request_about_compaction_or_groups_harms_a_host() {
    attack("table-requests", 30);
}

#[test]
fn no_record_of_the_last_release_is_misread() {
    attack("released-records", 50);
}

#[test]
fn no_text_name_or_beacon_is_misread() {
    attack("texts", 20_000);
}

#[test]
fn no_name_id_location_or_line_of_json_is_misread() {
    attack("names", 20_000);
}

#[test]
fn no_flag_or_settings_file_makes_a_parser_panic() {
    attack("settings", 2000);
}

#[test]
fn no_time_or_duration_overflows() {
    attack("times", 20_000);
}

#[test]
fn no_tampering_with_tls_records_goes_unnoticed() {
    attack("tls-records", 300);
}
