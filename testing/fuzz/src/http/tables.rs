//! The requests of compacted streams and of groups, and reads by time, key and share, among all the others.

use super::*;

pub fn requests(dice: Dice) {
    run(dice, |attack, stream| match attack.dice.below(6) {
        0 => (read(attack, stream), String::new()),
        1 => append(attack),
        2 => administer(attack),
        _ => attack.draw(stream),
    });
}

fn start(attack: &mut Attack) -> String {
    let times = ["1970-01-01T00:00:00Z", "9999-12-31T23:59:60-23:59", "1sago", "500000000000yago", "head"];
    if attack.dice.one_in(3) { attack.position() } else { attack.dice.pick(&times).into() }
}

fn read(attack: &mut Attack, stream: &str) -> String {
    let share = format!("{}/{}", attack.dice.edge(), attack.dice.edge());
    let mut query = vec![("share", share), ("key", "a2V5".into()), ("latest", "true".into())];
    query.retain(|_| attack.dice.one_in(2));
    if query.len() < 2 || attack.dice.one_in(2) {
        query.push(("from", start(attack)));
    }
    format!("GET /v1/streams/{stream}/{}{}", attack.dice.pick(&["events", "follow"]), attack.query(query))
}

fn append(attack: &mut Attack) -> (String, String) {
    if attack.dice.one_in(3) {
        let query = attack.query(vec![("key", "a2V5".into()), ("tombstone", "true".into())]);
        return (format!("POST /v1/streams/{SCRATCH}/events{query}"), attack.dice.pick(&["", "x"]).into());
    }
    let [name, value, tombstone] = [r#""n""#, r#""v""#, "true"].map(|usual| attack.value(usual));
    let headers = vec![format!(r#"{{"name": {name}, "value": {value}}}"#); attack.dice.pick(&[1, 0, 3])];
    let line = format!(r#"{{"key": "a2V5", "tombstone": {tombstone}, "headers": [{}]}}"#, headers.join(","));
    (format!("POST /v1/streams/{SCRATCH}/batch"), line)
}

fn administer(attack: &mut Attack) -> (String, String) {
    let group = format!("/v1/groups/{}", attack.text("group".into()));
    match attack.dice.below(5) {
        0 | 1 => (
            format!("{} /v1/streams/{SCRATCH}/compaction", attack.dice.pick(&["PUT", "PUT", "DELETE"])),
            format!(r#"{{"keep_tombstones_s": {}}}"#, attack.value("1")),
        ),
        2 => {
            let (to, state) = (start(attack), attack.value(r#""keep""#));
            (format!("POST {group}/reset"), format!(r#"{{"to": "{to}", "state": {state}}}"#))
        }
        3 => (format!("GET {group}/state{}", attack.query(vec![("key", "a".into())])), String::new()),
        _ => (format!("{} {group}", attack.dice.pick(&["GET", "DELETE"])), String::new()),
    }
}
