use anabranch_drills::Site;
use anabranch_processes::{Role, wait_for};
use serde_json::json;

use crate::shell::Shell;

#[test]
fn a_stream_is_created_configured_and_deleted() {
    let shell = Shell::with_streams(&[]);
    let created = &shell.json("stream create s --autoscale 2..8 --retain-for 1h")[0];
    assert_eq!((&created["segments"], &created["retain_for_s"]), (&json!(2), &json!(3600.0)));
    shell.fails("", "stream create s", "exists already");

    shell.run("stream configure s --retain-bytes 1GB --segment-rate 70");
    assert!(shell.run("stream list").ends_with("1h or 1.0 GB  2..8 at 70/s"));
    shell.run("stream configure s --retain-for off --retain-bytes off --autoscale off");
    assert!(shell.run("stream describe s").contains("everything  off"));

    shell.run("stream delete s");
    assert!(shell.json("stream list").is_empty());
    for words in ["write s", "read s", "cut s", "stream describe s", "stream scale s 2", "stream delete s"] {
        shell.fails("", words, "there is no stream named s");
    }
    shell.fails("", "stream create a/b", "not a valid stream name");
}

#[test]
fn commands_that_configure_different_things_at_once_all_have_their_way() {
    let shell = Shell::with_streams(&["s"]);
    for round in 1..=10 {
        let changes = [format!("--retain-for {round}h"), format!("--retain-bytes {round}GB")];
        for mut command in changes.map(|change| shell.start(&format!("stream configure s {change}"))) {
            assert!(command.0.wait().unwrap().success());
        }
        let listed = shell.run("stream list");
        assert!(listed.contains(&format!("{round}h or {round}.0 GB")), "{listed}");
    }
}

#[test]
fn describe_gives_the_size_of_the_streams_files_in_long_term_storage() {
    let mut shell = Shell::with_streams(&[]);
    shell.run("stream create s --segments 1");
    let mut rng = fastrand::Rng::with_seed(0);
    let text = (1..=30_000_000).map(|at| if at % 100_000 == 0 { '\n' } else { rng.alphanumeric() });
    shell.pipe(String::from_iter(text), "write s");
    let folder = shell.node(Role::FileStore, 0).folder.clone();
    let agreed = || {
        let mut files = Site::files(&folder)?;
        files.retain(|(path, _)| path.to_string_lossy().contains("+stream-"));
        let real: u64 = files.iter().map(|(_, bytes)| bytes).sum();
        Ok((real > 0 && shell.json("stream describe s")[0]["stored_bytes"] == real).then_some(()))
    };
    wait_for("the stored size", agreed).unwrap();
    let text = shell.run("stream describe s");
    assert!(
        text.lines().any(|line| line.starts_with("In long-term storage: ") && line.ends_with("MB")),
        "{text}"
    );
}

#[test]
fn a_scale_with_a_gap_or_an_overlap_changes_nothing() {
    let shell = Shell::with_streams(&["s"]);
    let first = shell.json("stream describe s")[0]["active"][0].clone();
    assert_eq!(first["keys"], "00000000..40000000");
    let scale = |ranges| format!("stream scale s --seal {} --into {ranges}", first["id"]);
    shell.fails("", &scale("0..10,11..40000000"), "gap");
    shell.fails("", &scale("0..10,f..40000000"), "overlap");
    assert_eq!(shell.json("stream epochs s").len(), 1);

    shell.run(&scale("0..10,10..40000000"));
    let epochs = shell.json("stream epochs s");
    assert_eq!((&epochs[1]["segments"], &epochs[1]["sealed"]), (&json!(5), &json!([first["id"]])));
}

#[test]
fn status_shows_a_dead_host_while_the_others_serve_its_events() {
    let mut shell = Shell::with_streams(&["s"]);
    shell.pipe("before", "write s");
    shell.node(Role::Host, 0).process.kill().unwrap();
    let down =
        || shell.run("status").lines().any(|line| line.starts_with("host-0 ") && line.ends_with("DOWN"));
    wait_for("the host to be missed", || Ok(down().then_some(()))).unwrap();
    shell.pipe("after", "write s");
    assert_eq!(shell.run("read s"), "before\nafter");
    assert_eq!(shell.json("status")[0]["log_servers"].as_array().unwrap().len(), 3);
}

#[test]
fn top_keys_finds_the_key_that_is_hot_now_in_a_bounded_sample() {
    let shell = Shell::with_streams(&["s"]);
    shell.run("stream create topic --partitions 4");
    assert!(shell.run("stream top-keys s").contains("no events"));
    // Eight events in ten have one key.
    let load = |hot: &str, time_us: u64| {
        String::from_iter((0..10_000).map(|number| {
            let key = if number % 10 < 8 { hot.into() } else { format!("card-{number}") };
            format!("{{\"key\": \"{key}\", \"data\": \"{number:0200}\", \"time_us\": {time_us}}}\n")
        }))
    };
    for stream in ["s", "topic"] {
        shell.pipe(load("old", 1_000_000_000_000_000), &format!("write {stream} --json"));
        shell.run(&format!("stream scale {stream} 3"));
        shell.pipe(load("new\\tkey", 1_700_000_000_000_000), &format!("write {stream} --json"));

        let whole = shell.json(&format!("stream top-keys {stream} -n 2")).remove(0);
        assert_eq!((&whole["events"], whole["keys"].as_array().unwrap().len()), (&20_000.into(), 2));
        assert_eq!([&whole["keys"][0]["events"], &whole["keys"][1]["events"]], [8000; 2]);

        let recent = shell.json(&format!("stream top-keys {stream} --sample 500kB")).remove(0);
        let (events, top) = (recent["events"].as_u64().unwrap(), &recent["keys"][0]);
        assert!((1000..2500).contains(&events) && top["key"] == "new\tkey", "{recent}");
        assert!((0.75..0.85).contains(&top["share"].as_f64().unwrap()), "{recent}");
    }
    assert!(
        shell.run("stream top-keys s --sample 500kB").lines().nth(1).unwrap().starts_with(r#""new\tkey" "#)
    );
}
