use super::*;
use crate::check::check;
use crate::history::*;

fn at(seconds: f64) -> Moment {
    Duration::from_secs_f64(seconds).into()
}

/// Events that were intended and acknowledged at these times, and reached the final reader then too.
fn history(spans: &[(f64, f64)]) -> History {
    let mut history = History::default();
    let mut reading = Reading::new(Reader::Final, 0, at(0.0));
    for (&(intended, answered), number) in spans.iter().zip(0..) {
        let (event, digest, none) = (EventId(number), Digest(1), AttemptId::NONE);
        let (intended, answered, answer) = (at(intended), at(answered), Answer::Ok);
        let (account, writer, sequence, amount, bytes, direct) = (0, 0, number, 0, 100, false);
        history.sent.push(Sent {
            event,
            account,
            writer,
            sequence,
            amount,
            bytes,
            direct,
            digest,
            intended,
            answered,
            answer,
        });
        reading.push(Seen {
            event,
            digest,
            origin: none,
            segment: 0,
            offset: number.into(),
            at: answered,
            consumer: none,
        });
    }
    history.readings.push(reading);
    history.notes.ending = Some(Ending { at: at(70.0), drained: true, parts: 1 });
    history
}

fn hit(target: Target, start_s: f64, undone_s: f64) -> Hit {
    Hit { fault: 0, target, name: "it".into(), pid: None, start: at(start_s), undone: at(undone_s) }
}

fn report(toml: &str, history: &History) -> Report {
    let stages = if toml.contains("stages") { "" } else { "stages = []" };
    let workload = Workload::from_toml(&format!("{stages}\n{toml}")).unwrap();
    Report::new(&workload, history, &check(&workload, history))
}

#[test]
fn percentiles_are_nearest_rank_over_the_measured_span() {
    let spans = (1..=200).map(|millis| (10.0, 10.0 + f64::from(millis) / 1e3 + 1e-6));
    let spans: Vec<_> = spans.chain([(4.9, 30.0), (60.1, 69.0)]).collect();
    let report = report("", &history(&spans));
    let Latencies { ack_p50_ms, ack_p99_ms, ack_p999_ms, stall_s, .. } = report.latencies;
    assert_eq!([ack_p50_ms, ack_p99_ms, ack_p999_ms, stall_s], [100.0, 198.0, 200.0, 0.2]);
    assert_eq!((report.pass, report.misses), (false, vec!["ack_p99_ms: 198 is over 20".into()]));
    assert!(self::report("ack_p99_ms = 0", &history(&spans)).pass);
}

#[test]
fn each_grace_window_excuses_only_what_it_should() {
    let mut history = history(&[(18.0, 22.0), (33.0, 35.0), (50.0, 51.0)]);
    history.notes.hits.push(hit(Target::Log(0), 20.0, 25.0));
    let measured = |grace| {
        let toml =
            format!(r#"faults = [{{ at_s = 20, role = "log", action = "crash", grace = "{grace}" }}]"#);
        let latencies = report(&toml, &history).latencies;
        [latencies.ack_p99_ms / 1e3, latencies.stall_s, latencies.end_to_end_p99_ms / 1e3]
    };
    assert_eq!(measured("none"), [4.0, 4.0, 4.0]);
    assert_eq!(measured("start"), [2.0, 4.0, 4.0]);
    assert_eq!(measured("outage"), [1.0, 1.0, 1.0]);
    assert_eq!(measured("pipeline"), [4.0, 4.0, 1.0]);
}

#[test]
fn a_commit_is_excused_only_by_a_fault_of_its_own_worker() {
    let toml = r#"stages = [[2, 1000, "worker", true]]
        faults = [{ at_s = 20, role = "stage1", action = "pause", grace = "none" }]"#;
    let stall_s = |worker, answer, answered| {
        let mut history = history(&[]);
        history.notes.hits.push(hit(Target::Worker(0), 20.0, 25.0));
        let (id, txn, request) = (AttemptId(1), Some(1), Request::Commit);
        history.attempts.push(Attempt {
            id,
            stage: 1,
            worker,
            txn,
            began: at(18.0),
            tick: at(19.0),
            request,
            answered,
            answer,
        });
        report(toml, &history).latencies.stall_s
    };
    assert_eq!(stall_s(0, Answer::Ok, at(26.0)), 0.0);
    assert_eq!(stall_s(1, Answer::Ok, at(26.0)), 7.0);
    assert_eq!(stall_s(1, Answer::Refused, at(26.0)), 0.0);
    assert_eq!(stall_s(1, Answer::Unknown, Moment::NEVER), 51.0);
}

#[test]
fn a_commit_stall_is_the_longest_commit_outside_outages_and_no_acknowledgement() {
    let mut history = history(&[(10.0, 19.0)]);
    history.notes.hits.push(hit(Target::Log(0), 20.0, 25.0));
    for ((tick_s, answered_s), id) in [(4.0, 12.0), (21.0, 23.0), (50.0, 50.5)].into_iter().zip(1..) {
        history.attempts.push(Attempt {
            id: AttemptId(id),
            stage: 1,
            worker: 0,
            txn: Some(id.into()),
            began: at(tick_s - 1.0),
            tick: at(tick_s),
            request: Request::Commit,
            answered: at(answered_s),
            answer: Answer::Ok,
        });
    }
    let measured = |grace, limit| {
        let toml = format!(
            "stages = [[1, 1000, 'worker', true]]
            faults = [{{ at_s = 20, role = 'log', action = 'stutter', grace = '{grace}' }}]
            {limit}"
        );
        let report = report(&toml, &history);
        (report.latencies.commit_stall_s, report.misses.iter().any(|miss| miss.starts_with("commit_stall_s")))
    };
    assert_eq!(measured("start", ""), (2.0, false));
    assert_eq!(measured("start", "commit_stall_s = 2"), (2.0, false));
    assert_eq!(measured("start", "commit_stall_s = 1.9"), (2.0, true));
    assert_eq!(measured("outage", "commit_stall_s = 1.9"), (0.5, false));
    assert_eq!(measured("pipeline", "commit_stall_s = 0.4"), (0.5, true));
}

#[test]
fn a_row_of_segments_has_its_time_again_after_a_grace_window() {
    let passes = |toml: &str, reached_s| {
        let mut history = history(&[]);
        history.notes.hits.push(hit(Target::Log(0), 25.0, 26.0));
        history.notes.shapes.push(Shape { at: at(reached_s), stream: 0, segments: 8 });
        report(toml, &history).pass
    };
    let (row, fault) =
        ("segments = [[0, 4], [20, 8]]", r#"faults = [{ at_s = 25, role = "log", action = "crash" }]"#);
    assert_eq!([29.0, 31.0].map(|reached_s| passes(row, reached_s)), [true, false]);
    assert_eq!([44.0, 46.0].map(|reached_s| passes(&format!("{row}\n{fault}"), reached_s)), [true, false]);
    assert!(passes("segments = [[0, 4], [20, 64], [22, 8]]", 23.0), "a replaced row need not take effect");
}

#[test]
fn autoscale_must_follow_the_load_both_ways() {
    let toml = "load = [[0, 400], [10, 400], [10, 3200], [30, 3200], [30, 400]]
        segments = [[0, 4]]
        autoscale = [2, 64, 100, 5]";
    let passes = |up_s, down_s| {
        let mut history = history(&[]);
        history.notes.shapes = [(up_s, 20), (down_s, 16)]
            .map(|(at_s, segments)| Shape { at: at(at_s), stream: 0, segments })
            .into();
        report(toml, &history).pass
    };
    assert_eq!([passes(14.9, 39.9), passes(15.1, 39.9), passes(14.9, 40.1)], [true, false, false]);
}

#[test]
fn peaks_mishaps_slow_readers_and_unstarted_faults_are_misses() {
    let mut history = history(&[]);
    history.notes.peak_log_bytes = 2_000_000;
    history.notes.peak_memory_bytes = 2_000_000;
    history.notes.mishaps.push("host-0 ended".into());
    history.notes.ending.as_mut().unwrap().drained = false;
    history.readings.push(Reading { caught_up: at(16.0), ..Reading::new(Reader::Catchup(0), 0, at(10.0)) });
    let toml = r#"log_budget_mb = 1
        memory_mb = 1
        catchup = [[10, 0, 5]]
        faults = [{ at_s = 25, role = "log", action = "crash" }]"#;
    assert_eq!(report(toml, &history).misses.len(), 6);
    assert_eq!(report("catchup = [[10, 0, 6]]", &history).misses.len(), 2);
}
