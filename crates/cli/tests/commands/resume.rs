//! `write --resume` with an input that has changed.

use std::io::Write;

use anabranch_client::{Client, InputDigest, Sequence};
use anabranch_platform::Env;
use anabranch_processes::Role;

use crate::shell::{Shell, numbers};

const RESUME: &str = "write s --writer w --resume";

#[test]
fn an_input_that_has_changed_before_the_point_where_it_goes_on_is_refused() {
    let mut shell = Shell::with_streams(&["s"]);
    let resume = format!("{RESUME} --key-separator ,");
    shell.fails_with(
        &[4],
        "a,1\na,2\nbad\na,4\n",
        "write s --writer w --key-separator ,",
        "stopped at event 3",
    );
    (0..3).for_each(|host| shell.node(Role::Host, host).restart().unwrap());
    let inserted_removed_edited_swapped_rekeyed_and_cut = [
        "a,0\na,1\na,2\na,3\n",
        "a,2\na,3\na,4\n",
        "a,1\na,9\na,3\n",
        "a,2\na,1\na,3\n",
        "b,1\na,2\na,3\n",
        "a,7\n",
    ];
    for input in inserted_removed_edited_swapped_rekeyed_and_cut {
        shell.fails_with(&[1], input, &resume, "the input has changed: its events 1 to 2");
    }
    let mended = shell.output("\u{feff}a,1\r\na,2\r\na,3\r\na,4\r\n".as_bytes(), &resume);
    assert_eq!(mended.stdout, b"wrote 2 events, and skipped 2 as stored already\n");
    assert!(mended.status.success());
    assert_eq!(shell.run("read s"), "1\n2\n3\n4");
}

#[test]
fn each_of_several_long_inputs_under_one_name_is_checked() {
    let shell = Shell::with_streams(&["s"]);
    shell.pipe(numbers(0..150_000), "write s --writer w");
    shell.pipe(numbers(150_000..150_010), "write s --writer w --first-sequence 150001");
    for line in ["\n7\n", "\n149999\n", "\n150005\n"] {
        shell.fails_with(&[1], numbers(0..150_020).replace(line, "\nx\n"), RESUME, "the input has changed");
    }
    shell.pipe(numbers(0..150_000), RESUME);
    shell.pipe(numbers(0..150_020), RESUME);
    shell.fails_with(&[1], "5\n", &format!("{RESUME} --first-sequence 6"), "cannot be compared");
    assert!(shell.run("read s") == numbers(0..150_020).trim_end());
}

/// The first run recorded three events, and was killed when it had stored one.
#[tokio::test]
async fn numbers_that_a_crash_left_unused_are_filled_only_from_the_same_input() {
    let shell = Shell::with_streams(&["s"]);
    let hosts = Vec::from_iter(shell.hosts.split(',').map(|it| it.parse().unwrap()));
    let client = Client::connect_with(&Env::real(), &hosts, Default::default()).await.unwrap();
    let mut writer = client.stream("s").await.unwrap().named_writer("w").await.unwrap();
    let mut input = InputDigest::default();
    (1..).zip([b"a", b"b", b"c"]).for_each(|(number, line)| input.add(Sequence(number), b"", line));
    writer.record_input(input).await.unwrap();
    writer.write(Sequence(1), "", "a").await.unwrap().await.unwrap();

    for changed in ["new\na\nb\nc\n", "b\nc\n"] {
        shell.fails_with(&[1], changed, RESUME, "the input has changed");
    }
    assert_eq!(shell.run("read s"), "a");
    assert_eq!(shell.pipe("a\nb\nc\nd\n", RESUME), b"wrote 3 events, and skipped 1 as stored already\n");
    assert_eq!(shell.run("read s"), "a\nb\nc\nd");
}

#[test]
fn a_run_that_another_has_overtaken_goes_on_only_if_their_inputs_agree() {
    let shell = Shell::with_streams(&[]);
    for (rest, code, stored) in [
        ("x\ny\nz\n".into(), 4, 0..3),
        ("x\n".into(), 4, 0..3),
        (numbers(1..5), 0, 0..3),
        // The other run is ahead by more than a batch.
        (numbers(1..150_002), 0, 0..150_000),
        (numbers(2..150_003), 4, 0..150_000),
    ] {
        shell.run("stream create s");
        let mut overtaken = shell.start(RESUME);
        let mut input = overtaken.0.stdin.take().unwrap();
        input.write_all(b"0\n").unwrap();
        shell.run("read s --follow --count 1");
        shell.pipe(numbers(stored.clone()), RESUME);
        // A command that fails need not read it all.
        input.write_all(rest.as_bytes()).ok();
        drop(input);
        let said: String = overtaken.complaints().collect();
        assert_eq!(overtaken.0.wait().unwrap().code(), Some(code), "{said}");
        assert_eq!(said.contains("the input has changed"), code != 0, "{said}");
        let all = numbers(0..stored.end + if code == 0 { 2 } else { 0 });
        assert!(shell.run("read s") == all.trim_end());
        shell.pipe(all, RESUME);
        shell.run("stream delete s");
    }
}

#[test]
fn a_line_that_fills_a_gap_does_not_hide_changes_to_the_others() {
    let (shell, resume) = (Shell::with_streams(&["s"]), format!("{RESUME} --json"));
    let line = |(sequence, data)| format!("{{\"sequence\": {sequence}, \"data\": \"{data}\"}}\n");
    shell.pipe([(1, "a"), (3, "c")].map(line).concat(), &resume);
    let changed = [(1, "x"), (2, "y"), (3, "z")].map(line).concat();
    shell.fails_with(&[1], changed, &resume, "the input has changed");
    shell.pipe(line((2, "b")), &resume);
    assert_eq!(shell.run("read s"), "a\nc\nb");
}

/// The first run stores what release 0.2.0 did for the lines `a,1`, `b,2`, `,` and `c,3`.
#[test]
fn an_import_that_gave_a_blank_row_a_number_is_refused_and_loses_no_later_line() {
    let (shell, resume) = (Shell::with_streams(&["s"]), format!("{RESUME} --key-separator , --unchecked"));
    let line = |(key, data): (&str, &str)| format!("{{\"key\":\"{key}\",\"data\":\"{data}\"}}\n");
    let stored = String::from_iter([("a", "1"), ("b", "2"), ("", ""), ("c", "3")].map(line));
    shell.pipe(stored, "write s --writer w --json");

    shell.fails_with(&[1], "a,1\nb,2\n,\nc,3\nd,4\n", &resume, "the input has changed");
    let from_line_two = format!("{resume} --first-sequence 2");
    shell.fails_with(&[1, 4], "b,2\n,\nc,3\nd,4\ne,5\n", &from_line_two, "line 2, which has only separators");
    shell.pipe("d,4\n,\ne,5\n", &format!("{resume} --first-sequence 5"));
    let read = shell.run("read s");
    let mut read = Vec::from_iter(read.split_whitespace());
    read.sort_unstable();
    assert_eq!(read, ["1", "2", "3", "4", "5"]);
}

#[tokio::test]
async fn numbers_that_another_program_has_used_are_refused_unless_the_user_vouches_for_them() {
    let shell = Shell::with_streams(&["s"]);
    let client = Client::connect(&shell.hosts).await.unwrap();
    let mut writer = client.stream("s").await.unwrap().named_writer("w").await.unwrap();
    writer.write(Sequence(1), "", "a").await.unwrap().await.unwrap();

    shell.fails_with(&[1], "new\na\n", RESUME, "number 1 may be used already");
    assert_eq!(shell.run("read s"), "a");
    shell.pipe("a\nb\n", &format!("{RESUME} --unchecked"));
    // That run has left a digest, which binds even the next that is unchecked.
    shell.fails_with(&[1], "a\nx\nc\n", &format!("{RESUME} --unchecked"), "the input has changed");
    shell.pipe("a\nb\nc\n", RESUME);
    assert_eq!(shell.run("read s"), "a\nb\nc");
}

/// That run would skip its own lines, and succeed.
#[tokio::test]
async fn numbers_that_another_run_is_about_to_store_are_not_taken_without_resume_either() {
    let shell = Shell::with_streams(&["s"]);
    let client = Client::connect(&shell.hosts).await.unwrap();
    let mut input = InputDigest::default();
    (1..).zip([b"a", b"b"]).for_each(|(number, line)| input.add(Sequence(number), b"", line));
    client.stream("s").await.unwrap().named_writer("w").await.unwrap().record_input(input).await.unwrap();

    shell.fails_with(&[1], "x\ny\n", "write s --writer w", "the input has changed");
    shell.fails_with(&[1], "y\n", "write s --writer w --first-sequence 2", "numbers above 2");
    shell.pipe("a\nb\n", "write s --writer w");
    assert_eq!(shell.run("read s"), "a\nb");
}

#[test]
fn a_changed_input_stores_nothing_in_the_gaps_between_saved_numbers() {
    let shell = Shell::with_streams(&["s"]);
    let line = |number: u32| format!("{{\"data\":0,\"sequence\":{number}}}\n");
    let earlier = String::from_iter((1..70_000).map(|it| line(2 * it + 1)));
    shell.pipe(line(1) + &earlier, "write s --writer w --json");
    shell.fails_with(&[1], line(1) + &line(2) + &earlier, &format!("{RESUME} --json"), "has changed");
    assert_eq!(shell.run("read s").lines().count(), 70_000);
}

#[test]
fn an_empty_input_does_not_finish_an_earlier_one() {
    let shell = Shell::with_streams(&["s"]);
    shell.fails_with(&[4], "a,1\nbad\n", "write s --writer w --key-separator ,", "stopped at event 2");
    shell.fails_with(&[1], "", RESUME, "has changed");
    shell.run(&format!("{RESUME} --first-sequence 2"));
}
