//! Names, ids, tokens, locations and lines of events. Whatever is accepted must mean the same when it is printed.

use std::fmt::{Debug, Display};
use std::str::FromStr;

use anabranch_http::json::{parse_event, write_event};
use anabranch_model::*;
use anabranch_wire::calls::control::RequestId;

use crate::Dice;
use crate::texts::garble;

const EVENTS: [&str; 3] = [
    r#"{"key": "k\ud83c\udf0a", "data": [[1e400]], "time_us": 18446744073709551615, "sequence": 1, "stored": 0}"#,
    r#"{"key_base64": "/w==", "data_base64": "AA==", "headers": [{"name": "n", "value": "\u0000"}]}"#,
    r#"{"key": "", "tombstone": true, "stored": {"offset": 0}}"#,
];

pub fn names(mut dice: Dice) {
    let dice = &mut dice;
    if let Some(name) = read_back::<StreamName>(dice, &["a", &"a".repeat(200), "state~g~a~b@ann"]) {
        assert!(name.as_changelog().is_none_or(|it| (1..=MAX_SOURCES).contains(&it.sources().count())));
    }
    read_back::<ClientName>(dice, &["ann", &"a".repeat(200)]);
    if let Some(address) = read_back::<Address>(dice, &["a:0", "[::ffff:1.2.3.4]:65535"]) {
        assert!(!address.host().is_empty());
    }
    read_back::<LogId>(dice, &["controller", "container-4294967295"]);
    read_back::<RequestId>(dice, &["0-0", "18446744073709551615-ffffffffffffffff"]);
    if let Ok(generation) = GenerationInStream::try_from(garble(dice, &["1-0", "18446744073709551615-1"])) {
        generation.refusal(StreamId(dice.edge()), None, generation.1, &[]);
    }
    if let Ok(secret) = garble(dice, &[&Secret([0xfe; 32]).reveal()]).parse::<Secret>() {
        let line = [garble(dice, &["anb_", ""]), secret.reveal(), garble(dice, &["é"])].concat();
        assert!(!Secret::redact(&line).contains(&secret.reveal()));
    }
    garble(dice, &["etcd://a:1, [::1]:2/p/q/", "a:1"]).parse::<anabranch_registry::Location>().ok();
    garble(dice, &["s3://b/p", "file-store://a:1,b:2", "/a"]).parse::<anabranch_storage::Location>().ok();
    event(dice);
}

fn read_back<T: FromStr + Display + Debug + PartialEq>(dice: &mut Dice, valid: &[&str]) -> Option<T> {
    let value: T = garble(dice, valid).parse().ok()?;
    assert_eq!(value.to_string().parse().ok().as_ref(), Some(&value));
    Some(value)
}

fn event(dice: &mut Dice) {
    let read = |line: &[u8]| parse_event(line)?.encode(&mut Default::default(), b"", Timestamp(1));
    let Ok(event) = read(garble(dice, &EVENTS).as_bytes()) else { return };
    let stored =
        anabranch_client::StoredEvent { event, segment: SegmentId(1), offset: Offset(0), commit: None };
    let mut line = Vec::new();
    write_event(&stored, &mut line);
    assert_eq!(read(&line).expect("what is printed can be read").encoded(), stored.encoded());
}
