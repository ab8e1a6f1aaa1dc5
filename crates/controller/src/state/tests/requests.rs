use super::*;

fn group(name: &str) -> Subject {
    Subject::Group(name.parse().unwrap(), None)
}

fn some_change() -> Result<Option<Record>> {
    Ok(Some(Record::Clock(Clock::default())))
}

#[test]
fn a_flood_of_requests_takes_bounded_room_and_lets_no_old_one_through() {
    let mut story = Story { skips_takeovers: true, ..Story::default() };
    let (held, answered) = (story.request_id(), story.request_id());
    story.once(answered, group("scoring"), some_change()).unwrap();
    for number in 0..30_000 {
        let id = story.request_id();
        let effect = if number < 15_000 { Ok(None) } else { Err(Error::Invalid("no".repeat(100))) };
        assert_eq!(story.once(id, group(&format!("{number:0200}")), effect).is_ok(), number < 15_000);
        if number % 1000 == 0 {
            assert!(codec::encode(&story.state.requests).len() < 2_200_000);
        }
    }
    for id in [held, answered] {
        assert!(matches!(story.once(id, group("scoring"), some_change()), Err(Error::Forgotten(_))));
    }
}

#[test]
fn an_id_that_was_never_issued_cannot_fence_later_ones() {
    let mut story = Story::default();
    let forged = RequestId { number: RequestNumber(u64::MAX), nonce: 0 };
    assert!(matches!(story.once(forged, group("scoring"), some_change()), Err(Error::Invalid(_))));
    let id = story.request_id();
    story.once(id, group("scoring"), some_change()).unwrap();
}

#[test]
fn members_that_join_out_of_order_do_not_supersede_each_other() {
    let mut story = Story::default();
    let stream = story.create("payments", 1);
    let (ann, bob) = (story.join_request(stream, "ann"), story.join_request(stream, "bob"));
    story.send_join(&bob).unwrap();
    story.send_join(&ann).unwrap();
}
