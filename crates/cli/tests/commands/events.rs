use std::io::Write;

use anabranch_model::MAX_PAYLOAD_BYTES;
use anabranch_processes::{Port, wait_for};

use crate::shell::{Shell, numbers};

#[test]
fn each_keys_lines_come_back_in_order_across_scales() {
    let shell = Shell::with_streams(&["s"]);
    let mut lines = Vec::new();
    for (round, segments) in [9, 2, 5].into_iter().enumerate() {
        let more: Vec<_> = (0..3000).map(|number| format!("{}={round}={number}\n", number % 50)).collect();
        assert_eq!(shell.pipe(more.concat(), "write s --key-separator ="), b"wrote 3000 events\n");
        shell.run(&format!("stream scale s {segments}"));
        lines.extend(more);
    }
    let mut read: Vec<_> =
        shell.run("read s --key-separator =").lines().map(|line| format!("{line}\n")).collect();
    for lines in [&mut lines, &mut read] {
        lines.sort_by_key(|line| line.split('=').next().map(String::from));
    }
    assert_eq!(read, lines);
}

#[test]
fn binary_payloads_survive_raw_and_through_json() {
    let shell = Shell::with_streams(&["s", "copy", "zero"]);
    let largest: Vec<u8> = (0..=255).cycle().take(MAX_PAYLOAD_BYTES).collect();
    shell.pipe(&largest, "write s --raw --key k");
    shell.pipe(shell.run("read s --json"), "write copy --json");
    assert!(shell.pipe("", "read copy --raw") == largest);
    let [original, copy] = ["s", "copy"].map(|stream| shell.json(&format!("read {stream}")).remove(0));
    assert_eq!((&copy["key"], &copy["time_us"]), (&"k".into(), &original["time_us"]));

    shell.pipe(b"a\nb\0\0\xff\r", "write zero -z");
    assert_eq!(shell.pipe("", "read zero -z"), b"a\nb\0\0\xff\r\0");
}

#[test]
fn json_data_is_stored_as_text_or_exactly_as_it_was_written() {
    let shell = Shell::with_streams(&["s"]);
    shell.pipe([r#"{"data": "a \"b\""}"#, r#"{"data": {"z": 1.10, "a": []}}"#].join("\n"), "write s --json");
    assert_eq!(shell.run("read s"), [r#"a "b""#, r#"{"z": 1.10, "a": []}"#].join("\n"));
    shell.fails(r#"{"kye": "a", "data": "b"}"#, "write s --json", "unknown field `kye`");
    shell.fails(r#"{"key": "a"}"#, "write s --json", "neither `data` nor `data_base64`");
}

#[test]
fn a_named_writer_that_is_killed_and_run_again_stores_each_line_once() {
    let shell = Shell::with_streams(&["s"]);
    let mut first_life = shell.start("write s --writer w");
    first_life.0.stdin.as_ref().unwrap().write_all(numbers(0..5000).as_bytes()).unwrap();
    shell.run("read s --follow --count 1");
    first_life.0.kill().unwrap();
    shell.run("stream scale s 7");
    shell.pipe(numbers(0..9000), "write s --writer w --resume");
    let from_the_middle = "write s --writer w --resume --first-sequence 8001";
    shell.fails_with(&[1], numbers(7999..9500), from_the_middle, "cannot be compared");
    shell.pipe(numbers(8000..9500), &format!("{from_the_middle} --unchecked"));
    assert_eq!(shell.run("read s"), numbers(0..9500).trim_end());
}

#[test]
fn a_used_writer_name_is_refused_unless_resumed_and_then_skipped_events_are_counted() {
    let shell = Shell::with_streams(&["s"]);
    let said = |input, words| String::from_utf8(shell.pipe(input, words)).unwrap();
    assert_eq!(said("a\nb", "write s --writer w"), "wrote 2 events, and skipped 0 as stored already\n");
    shell.fails("x\ny\nz", "write s --writer w", "up to number 2 already");
    assert_eq!(
        said("a\nb\nc", "write s --writer w --resume"),
        "wrote 1 event, and skipped 2 as stored already\n"
    );
    shell.pipe("d", "write s --writer w --first-sequence 4");
    let counts = said(r#"{"data": "d", "sequence": 4}"#, "write s --writer w --resume --json");
    assert_eq!(counts.trim_end(), r#"{"commit":null,"skipped":1,"stored":0}"#);
    assert_eq!(shell.run("read s"), "a\nb\nc\nd");
}

#[test]
fn reading_goes_on_from_a_cut_or_from_a_noted_position() {
    let shell = Shell::with_streams(&["s", "other"]);
    let cut_after = |range| {
        shell.pipe(numbers(range), "write s");
        shell.run("stream scale s 1");
        shell.run("stream scale s 3");
        shell.run("cut s")
    };
    let (first, second, _) = (cut_after(0..3), cut_after(3..6), cut_after(6..9));
    assert_eq!(shell.run(&format!("read s --from {first} --until {second}")), "3\n4\n5");
    assert_eq!(shell.run("read s --from tail"), "");
    assert_eq!(shell.run("read s --position-file p --count 4"), "0\n1\n2\n3");
    assert_eq!(shell.run("read s --position-file p"), "4\n5\n6\n7\n8");
    assert_eq!(shell.run("read s --position-file p"), "");
    shell.fails("", &format!("read other --from {first}"), "of another stream");
    shell.fails("", &format!("read s --from {}", &first[1..]), "not a whole cut");
}

#[test]
fn a_follower_gets_new_events_and_ends_quietly_when_its_pipe_is_closed() {
    let shell = Shell::with_streams(&["s"]);
    let mut follower = shell.start("read s --follow");
    let mut lines = follower.lines();
    for word in ["one", "two"] {
        shell.pipe(word, "write s");
        assert_eq!(lines.next().unwrap(), word);
    }
    drop(lines);
    let status = wait_for("the follower to end", || {
        shell.pipe("more", "write s");
        Ok(follower.0.try_wait()?)
    });
    assert!(status.unwrap().success());
    assert_eq!(follower.complaints().collect::<Vec<_>>(), [""; 0]);
}

#[test]
fn a_noted_position_does_not_pass_events_that_could_not_be_printed() {
    let shell = Shell::with_streams(&["s"]);
    shell.pipe(numbers(0..3), "write s");
    let (reader, closed) = std::io::pipe().unwrap();
    drop(reader);
    let full = std::fs::File::create("/dev/full").unwrap();
    for (output, code) in [(std::process::Stdio::from(closed), 0), (full.into(), 1)] {
        let ended = shell.command("read s --position-file p").stdout(output).output().unwrap();
        assert_eq!(ended.status.code(), Some(code));
    }
    assert_eq!(shell.run("read s --position-file p"), "0\n1\n2");
}

#[test]
fn an_oversized_event_stops_the_writing_and_keeps_what_came_before() {
    let shell = Shell::with_streams(&["s"]);
    let input = format!("before\n{}\nafter\n", "x".repeat(MAX_PAYLOAD_BYTES + 1));
    shell.fails_with(
        &[4],
        input,
        "write s",
        "event 2 (all before it are stored): line 2: a payload of 8388609 bytes is over the limit",
    );
    assert_eq!(shell.run("read s"), "before");
}

#[test]
fn reading_from_a_position_that_retention_has_passed_is_an_error() {
    let shell = Shell::with_streams(&["s"]);
    let start = shell.run("cut s");
    shell.pipe(numbers(0..1000), "write s");
    shell.run("stream configure s --retain-for 1s");
    let read = format!("read s --from {start}");
    wait_for("retention", || Ok((!shell.output(b"", &read).status.success()).then_some(()))).unwrap();
    shell.fails("", &read, "has been truncated");
}

#[test]
fn every_command_says_so_when_no_cluster_is_running() {
    let port = Port::reserve().unwrap();
    let shell = Shell::at(port.address());
    for words in ["status", "stream list", "write s", "read s", "cut s", "txn list", "group list"] {
        shell.fails_with(&[3], "", words, &format!("no host answers at {}", port.address()));
    }
}
