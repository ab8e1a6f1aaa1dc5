//! A real Kafka client, kcat, against real hosts.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};

use anabranch_processes::{Plan, Port, Role, wait_for};

use crate::shell::{Running, Shell, numbers};

/// With all its listeners' addresses.
pub fn cluster() -> (Shell, String) {
    let mut shell = Shell::with_plan(&[], |plan| Plan {
        kafka: Some(Vec::new()),
        http: Some(Default::default()),
        ..plan
    });
    let brokers = (0..3).map(|index| shell.node(Role::Host, index).kafka.clone().unwrap().to_string());
    let brokers = Vec::from_iter(brokers).join(",");
    (shell, brokers)
}

fn start_kcat(brokers: &str, words: &str) -> Running {
    let mut command = Command::new("kcat");
    command.args(["-b", brokers]).args(words.split(' ')).stdin(Stdio::piped()).stdout(Stdio::piped());
    Running(command.spawn().expect("kcat is installed"))
}

#[track_caller]
pub fn kcat(brokers: &str, input: &str, words: &str) -> Vec<String> {
    let mut kcat = start_kcat(brokers, words);
    kcat.0.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
    let lines = kcat.lines().collect();
    assert!(kcat.0.wait().unwrap().success(), "kcat {words}");
    lines
}

#[test]
fn kcat_and_the_command_read_what_kcat_writes_in_every_codec() {
    let (shell, brokers) = cluster();
    let lines = String::from_iter((0..2000).map(|it| format!("{it}{}\n", " and so on".repeat(20))));
    for codec in ["none", "gzip", "snappy", "lz4", "zstd"] {
        kcat(
            &brokers,
            &lines,
            &format!(
                "-P -t {codec} -X compression.codec={codec} -X enable.idempotence=true -X linger.ms=1000"
            ),
        );
        assert!(kcat(&brokers, "", &format!("-C -t {codec} -e -q")).iter().eq(lines.lines()), "{codec}");
        assert_eq!(shell.run(&format!("read {codec}")), lines.trim_end());
        let cut = shell.run(&format!("cut {codec}"));
        let bytes = cut.parse::<anabranch_model::Token>().unwrap().0.positions[0].places[0].offset.0;
        assert_eq!(bytes < lines.len() as u64 / 2, codec != "none", "{codec} is stored in {bytes} bytes");
    }
    assert_eq!(kcat(&brokers, "", "-C -t zstd -o 1234 -c 1 -f %o"), ["1234"]);
    assert_eq!(kcat(&brokers, "", "-Q -t zstd:0:1"), ["zstd [0] offset 0"]);
    let part = || shell.run("read lz4 -n 700 --position-file lz4.position");
    assert_eq!([part(), part(), part()].join("\n"), lines.trim_end());
}

#[test]
fn kcat_the_command_and_http_put_a_key_in_the_same_partition() {
    let (mut shell, brokers) = cluster();
    shell.run("stream create cards --partitions 7");
    let of = |writer| String::from_iter((0..20).map(|it| format!("card-{it},{writer}\n")));
    kcat(&brokers, &of("kcat"), "-P -t cards -K , -H origin=kcat -X partitioner=murmur2_random");
    shell.pipe(of("command"), "write cards --key-separator ,");
    let url = format!("http://{}/v1/streams/cards/events", shell.node(Role::Host, 0).http.clone().unwrap());
    let curl = |words: &[&str]| {
        String::from_utf8(Command::new("curl").arg("-sf").args(words).output().unwrap().stdout).unwrap()
    };
    curl(&[&format!("{url}?key=card-3"), "--data-binary", "http"]);

    let found = kcat(&brokers, "", "-C -t cards -e -q -f %k,%p,%s,%h\\n");
    let own = Vec::from_iter(found.iter().filter_map(|it| it.strip_prefix("card-3,")?.split_once(',')));
    assert!(own.iter().map(|it| it.1).eq(["kcat,origin=kcat", "command,", "http,"]), "{found:?}");
    let places = BTreeSet::from_iter(found.iter().map(|it| Vec::from_iter(it.split(',').take(2))));
    assert_eq!((found.len(), places.len()), (41, 20));
    assert_eq!(shell.run("read cards --key card-3"), "kcat\ncommand\nhttp");
    let page: serde_json::Value = serde_json::from_str(&curl(&[&format!("{url}?key=card-3")])).unwrap();
    assert!(
        page["events"].as_array().unwrap().iter().map(|it| &it["data"]).eq(["kcat", "command", "http"]),
        "{page}"
    );
    assert_eq!(shell.json("stream describe cards")[0]["partitions"], 7);
}

#[test]
fn kcats_records_are_stored_once_and_in_order_through_scales_and_killed_hosts() {
    let (mut shell, brokers) = cluster();
    shell.run("stream create numbers --partitions 1");
    let mut producer =
        start_kcat(&brokers, "-P -E -t numbers -X enable.idempotence=true -X batch.num.messages=20");
    let mut input = producer.0.stdin.take().unwrap();
    for round in 0..6 {
        input.write_all(numbers(round * 5000..(round + 1) * 5000).as_bytes()).unwrap();
        let host = &mut shell.node(Role::Host, round as usize % 3).process;
        host.kill().and_then(|()| host.restart()).unwrap();
        shell.run(&format!("stream scale numbers {}", 2 + round % 3));
    }
    drop(input);
    assert!(producer.0.wait().unwrap().success());
    let expected = Vec::from_iter((0..30_000).map(|it| format!("{it}={it}")));
    assert!(kcat(&brokers, "", "-C -E -t numbers -e -q -f %o=%s\\n") == expected);
}

/// A Produce request for partition 0 of the topic `t`, which says that it has so many partitions' batches.
fn produce_request(partitions: u32, rest: &[u8]) -> Vec<u8> {
    let start = b"\0\0\0\x03\0\0\0\0\0\0\xff\xff\0\x01\0\0\x03\xe8\0\0\0\x01\0\x01t";
    let length = (start.len() + 4 + rest.len()) as u32;
    [&length.to_be_bytes()[..], start, &partitions.to_be_bytes(), rest].concat()
}

#[test]
fn requests_that_would_unpack_to_gigabytes_take_little_memory() {
    let mut shell = Shell::with_plan(&[], |plan| Plan { kafka: Some(Vec::new()), hosts: 1, ..plan });
    shell.run("stream create t --partitions 1");
    // Each block of this zstd frame is 128 KiB of zeros.
    let mut summed =
        [&[0, 4][..], &[0; 38], b"\x28\xb5\x2f\xfd\0\x50", &b"\x02\0\x10\0".repeat(16_000)].concat();
    summed.extend(b"\x01\0\0");
    let (length, checksum) = (summed.len() as u32 + 9, anabranch_model::Checksum::of(&summed).0);
    let batch =
        [&[0; 8][..], &length.to_be_bytes(), &[0, 0, 0, 0, 2], &checksum.to_be_bytes(), &summed].concat();
    let bomb = produce_request(1, &[&[0; 4][..], &(batch.len() as u32).to_be_bytes(), &batch].concat());
    let long_list = produce_request(1_700_000, &vec![0; 8 * 1_700_000]);

    let host = shell.node(Role::Host, 0);
    let (address, before_bytes) = (host.kafka.clone().unwrap(), host.process.peak_memory_bytes().unwrap());
    let answer = |request: &[u8]| {
        let (mut socket, mut answer) = (TcpStream::connect(address.as_str()).unwrap(), [0; 25]);
        socket.write_all(request).and_then(|()| socket.read_exact(&mut answer)).ok().map(|()| answer[24])
    };
    const MESSAGE_TOO_LARGE: u8 = 10;
    wait_for("the bomb's refusal", || Ok(answer(&bomb).filter(|code| *code == MESSAGE_TOO_LARGE))).unwrap();
    assert_eq!(answer(&long_list), None);
    let grown_mb = (host.process.peak_memory_bytes().unwrap() - before_bytes) >> 20;
    assert!(grown_mb < 120, "{grown_mb} MB");
    assert!(kcat(address.as_str(), "", "-C -t t -e -q").is_empty());
}

#[test]
fn up_says_where_kafkas_clients_connect_and_leaves_a_port_that_is_taken() {
    let (native, taken) = (Port::reserve().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let shell = Shell::at(native.address());
    std::fs::write(shell.folder.path().join("small.toml"), "[log-server]\nbudget = '512MiB'").unwrap();
    let words = format!("up --config small.toml --hosts 1 --listen {}", shell.hosts);
    shell.fails("", &format!("{words} --kafka {}", taken.local_addr().unwrap()), "another port with --kafka");
    let mut up = shell.start(&words);
    let offered = up
        .lines()
        .find_map(|line| line.strip_prefix("Kafka's clients connect to ").map(String::from))
        .unwrap();
    assert!(!offered.ends_with(":9092"));
    kcat(&offered, "hello\n", "-P -t greetings");
    assert_eq!(shell.run("read greetings"), "hello");
    drop(up);
    wait_for("the listener to stop", || Ok(TcpStream::connect(&offered).err())).unwrap();
}

#[test]
fn kcat_in_a_group_goes_on_where_it_left_off_although_every_host_has_been_killed() {
    let (mut shell, brokers) = cluster();
    shell.run("stream create numbers --partitions 3");
    for round in 0..3 {
        let sent = round * 100..(round + 1) * 100;
        kcat(&brokers, &numbers(sent.clone()), "-P -t numbers");
        let read = kcat(&brokers, "", "-E -e -q -X auto.offset.reset=earliest -G counters numbers");
        assert_eq!(
            (read.len(), BTreeSet::from_iter(read.iter().map(|it| it.parse().unwrap()))),
            (100, sent.collect())
        );
        for index in 0..3 {
            let host = &mut shell.node(Role::Host, index).process;
            host.kill().and_then(|()| host.restart()).unwrap();
        }
    }
}

#[test]
fn a_host_with_certificates_serves_kcat_only_under_tls_and_with_a_token_that_has_the_right() {
    let shell = Shell::at("127.0.0.1:1");
    let (folder, http) = (shell.folder.path().join("cluster"), Some(Default::default()));
    let plan =
        Plan { secure: true, kafka: Some(Vec::new()), hosts: 1, http, ..Plan::new(crate::BINARY, folder) };
    let mut cluster = plan.flag(Role::LogServer, "--budget=512MiB").start().unwrap();
    let certs = cluster.certs.clone().unwrap().display().to_string();
    let host = cluster.node(Role::Host, 0);
    let (shell, brokers) = (Shell::at(&host.address), host.kafka.clone().unwrap().to_string());
    let token = |rights: &str| shell.run(&format!("token create client {rights} --certs {certs}"));
    let tls = format!("-X ssl.ca.location={certs}/ca.pem -X security.protocol=");
    let sasl = |token: &str| {
        format!("{tls}sasl_ssl -X sasl.mechanism=PLAIN -X sasl.username=any -X sasl.password={token}")
    };
    let (administrator, reader) = (sasl(&token("--admin greet*")), sasl(&token("--read greet*")));
    kcat(&brokers, "hello\n", &format!("-P -t greetings {administrator}"));
    let read = format!("-e -q -X auto.offset.reset=earliest {reader} -G readers greetings");
    assert_eq!(kcat(&brokers, "", &read), ["hello"]);
    for refused in
        [reader, sasl(&format!("anb_{}", "0".repeat(64))), format!("{tls}ssl"), format!("{tls}plaintext")]
    {
        let mut kcat = start_kcat(&brokers, &format!("-P -t greetings -X message.timeout.ms=2000 {refused}"));
        kcat.0.stdin.take().unwrap().write_all(b"intruder\n").ok();
        assert!(!kcat.0.wait().unwrap().success(), "{refused}");
    }
    assert_eq!(shell.run(&format!("read greetings --certs {certs}")), "hello");
    let (url, bearer) = (format!("https://{}/metrics", host.http.clone().unwrap()), token("--monitor"));
    let words = ["-sf", "--cacert", &format!("{certs}/ca.pem"), "--oauth2-bearer", &bearer, &url];
    let metrics = String::from_utf8(Command::new("curl").args(words).output().unwrap().stdout).unwrap();
    for line in [
        "anabranch_kafka_groups 1",
        "anabranch_kafka_requests_total{call=\"SyncGroup\"}",
        "kafka_group_rebalanced",
    ] {
        assert!(metrics.contains(line), "{line} is not in {metrics}");
    }
}
