use anabranch_model::Resource::*;

use super::groups::{further, reading};
use super::*;

impl Story {
    fn call_as(&mut self, client: &str, quotas: &[(Resource, u64)]) {
        let principal = Principal { client: client.parse().unwrap(), grants: Vec::new() };
        self.caller = Some(OnBehalfOf {
            token: Default::default(),
            principal,
            quotas: Quotas(quotas.iter().copied().collect()),
        });
    }

    fn usage(&self, client: &str) -> Usage {
        self.state.usage().remove(&client.parse().unwrap()).unwrap_or_default()
    }

    fn forget_outcomes(&mut self) {
        self.pass(Duration::from_secs(1));
        self.apply(self.state.admit_sweep(self.state.clock.uptime).unwrap());
        self.obey_all();
    }

    /// Begins transactions until that fails, and gives how many it began.
    fn fill(&mut self) -> (usize, Error) {
        (0..).find_map(|count| Some((count, self.begin_as(None, None).err()?))).unwrap()
    }
}

fn over_quota<T>(resource: Resource, limit: u64) -> Result<T> {
    Err(Error::OverQuota { resource, limit })
}

pub fn in_pieces(position: &Position, count: u32) -> Position {
    let place = |(range, offset)| Place { range, offset: Offset(offset), ..position.places[0] };
    Position { places: KeyRange::ALL.divide(count).zip(1..).map(place).collect(), ..*position }
}

#[test]
fn all_that_a_client_holds_is_charged_to_it_and_nothing_once_it_has_gone() {
    let (mut story, long) = (Story::default(), "x".repeat(200));
    story.call_as(&long, &[]);
    let stream = story.create(&long, 40);
    let retention = Retention { age: Some(TIMEOUT), bytes: None };
    story.apply(Record::ConfigureStream(stream, StreamSettings { retention, autoscale: None }));
    let member = story.member(stream, &long);
    for count in [1, 30, 7] {
        let shadows = Vec::from_iter(story.segments(stream).into_iter().map(|it| (it, 210 << 40)));
        let writer = story.begin_as(Some(&member), Some(1)).unwrap();
        story.scale(stream, count);
        story.commit(writer, &shadows[..1], &[]).unwrap();
        story.begin_cut(&[stream]);
        story.obey_all();
    }
    let (writer, advance) = (story.begin(), reading(&story, &member, 0));
    story.hand_in(writer, &[], &vec![advance; 20]).unwrap();
    story.begin_cut(&[stream]);
    let counts = [Streams, Segments, Groups, Members, OpenTransactions].map(|it| story.usage(&long).get(it));
    assert_eq!((counts, story.state.usage().len()), ([1, 7, 1, 1, 1], 1));

    story.enact(story.state.streams.admit_delete(stream)).unwrap();
    story.pass(TIMEOUT);
    story.forget_outcomes();
    assert_eq!(story.state.usage(), [].into());
}

#[test]
fn a_client_at_its_quota_waits_for_its_own_transactions_and_holds_up_no_other() {
    let mut story = Story::default();
    story.call_as("ann", &[(OpenTransactions, 3)]);
    assert_eq!(story.fill(), (3, Error::OverQuota { resource: OpenTransactions, limit: 3 }));
    story.apply(Record::Abort(TxnId(1), AbortReason::Requested));
    assert_eq!(story.fill().0, 1);
    story.call_as("bob", &[(OpenTransactions, 3)]);
    assert_eq!(story.fill().0, 3);
}

#[test]
fn each_client_leaves_a_quarter_of_what_it_finds_whatever_its_quota() {
    let mut story = Story::default();
    story.limits.open_transactions = 64;
    let taken = ["ann", "bob", "cat"].map(|client| {
        story.call_as(client, &[]);
        let (count, error) = story.fill();
        assert_eq!(error, Error::ClusterFull { resource: OpenTransactions, limit: 64 });
        count
    });
    assert_eq!(taken, [48, 12, 3]);
}

#[test]
fn remembered_outcomes_count_and_leave_room_for_the_receipts_of_what_is_open() {
    let mut story = Story::default();
    let stream = story.create("payments", 20);
    story.call_as("ann", &[(TransactionBytes, 4000)]);
    let writer = story.begin();
    while let Ok(Enlisted { txn, .. }) = story.begin_as(None, None) {
        assert!(txn < TxnId(500));
        story.apply(Record::Abort(txn, AbortReason::Requested));
    }
    assert_eq!(story.begin_as(None, None), over_quota(TransactionBytes, 4000));
    let shadows = Vec::from_iter(story.segments(stream).into_iter().map(|it| (it, 10)));
    story.commit(writer, &shadows, &[]).unwrap();
    story.forget_outcomes();
    story.begin();
}

#[test]
fn participants_and_cuts_under_way_count_too() {
    let mut story = Story::default();
    let [stream, other] = ["payments", "refunds"].map(|name| story.create(name, 20));
    story.call_as("ann", &[(TransactionBytes, 4000)]);
    story.begin_cut(&[stream]);
    assert!(matches!(story.state.admit_cut(&[stream], &story.bounds()), Err(Error::Unavailable(_))));
    story.begin_cut(&[other]);
    assert_eq!(
        story.state.admit_cut(&[stream], &story.bounds()).map(drop),
        over_quota(TransactionBytes, 4000)
    );
    story.obey_all();
    let txn = story.begin().txn;
    assert_eq!((0..200).try_for_each(|_| story.join(txn).map(drop)), over_quota(TransactionBytes, 4000));
}

#[test]
fn a_receipt_that_could_never_fit_aborts_and_one_that_may_fit_later_waits() {
    let mut story = Story::default();
    let stream = story.create("payments", 1);
    story.call_as("ann", &[(TransactionBytes, 4000)]);
    let member = story.member(stream, &"x".repeat(200));
    let advances = vec![reading(&story, &member, 0); 20];
    let [first, second, third] = [story.begin(), story.begin(), story.begin()];
    story.hand_in(first, &[], &advances[..8]).unwrap();
    assert_eq!(story.hand_in(second, &[], &advances[..8]).unwrap_err().kind(), ErrorKind::NotApplied);
    assert_eq!(story.commit(third, &[], &advances), aborted(third, AbortReason::OverQuota(TransactionBytes)));
}

#[test]
fn renewals_do_not_keep_a_transaction_open_past_its_longest_life() {
    let mut story = Story::default();
    story.call_as("ann", &[(TransactionSeconds, 59)]);
    assert_eq!(story.begin_as(None, None), over_quota(TransactionSeconds, 59));
    story.call_as("ann", &[(TransactionSeconds, 150)]);
    let txn = story.begin().txn;
    let renew = |story: &mut Story| {
        story.pass(TIMEOUT / 2);
        let request_id = story.request_id();
        story.enact(story.state.admit_renew(
            Renew { request_id, txn, timeout: TIMEOUT },
            story.state.clock.uptime,
            &story.bounds(),
        ))
    };
    (0..3).for_each(|_| renew(&mut story).unwrap());
    assert_eq!(renew(&mut story), over_quota(TransactionSeconds, 150));

    story.caller = None;
    let for_ever = Begin {
        attempt: story.attempt(),
        timeout: Duration::MAX,
        member: None,
        round: None,
        outlasts_keys: false,
    };
    assert!(matches!(story.state.admit_begin(&for_ever, &story.bounds()), Err(Error::Invalid(_))));
}

#[test]
fn scales_stop_when_their_history_fills_the_quota_and_a_stream_at_its_quota_can_shrink() {
    let mut story = Story::default();
    story.call_as("ann", &[(Segments, 8), (MetadataBytes, 20_000)]);
    let stream = story.create("payments", 8);
    assert_eq!(story.plan_scale(stream, &ScalePlan::To(9)), over_quota(Segments, 8));
    let refusal = [2, 8].into_iter().cycle().take(100).try_for_each(|count| {
        story.begin_scale(stream, &ScalePlan::To(count)).map(|()| drop(story.obey_all()))
    });
    assert_eq!(refusal, over_quota(MetadataBytes, 20_000));
    assert!(story.stream(stream).epochs.len() > 20);
}

#[test]
fn retention_goes_on_without_room_but_keeps_no_more_cuts() {
    let mut story = Story::default();
    story.call_as("ann", &[(MetadataBytes, 4000), (TransactionBytes, 0)]);
    let stream = story.create("payments", 10);
    let retention = Retention { age: None, bytes: Some(u64::MAX) };
    story.apply(Record::ConfigureStream(stream, StreamSettings { retention, autoscale: None }));
    for _ in 0..200 {
        story.segments(stream).iter().for_each(|segment| story.append(segment.id, 1 << 30));
        story.apply(story.state.admit_retention_cut(story.stream(stream), &story.bounds()).unwrap());
        story.obey_all();
    }
    assert!((2000..4000).contains(&story.usage("ann").get(MetadataBytes)));
}

#[test]
fn groups_members_and_their_timeouts_are_bounded() {
    let mut story = Story::default();
    let stream = story.create("payments", 1);
    story.call_as("ann", &[(Groups, 1), (Members, 2), (MemberTimeoutSeconds, 60)]);
    story.enter(stream, "first");
    let patient = JoinGroup { timeout: 2 * TIMEOUT, ..story.join_request(stream, "second") };
    assert_eq!(story.send_join(&patient), over_quota(MemberTimeoutSeconds, 60));
    let elsewhere = JoinGroup { group: "other".parse().unwrap(), ..story.join_request(stream, "second") };
    assert_eq!(story.send_join(&elsewhere), over_quota(Groups, 1));
    story.enter(stream, "second");
    let third = story.join_request(stream, "third");
    assert_eq!(story.send_join(&third), over_quota(Members, 2));
    story.enter(stream, "second");
}

#[test]
fn a_group_cannot_be_cut_into_more_fragments_than_there_is_room_for_but_moves_on_without_any() {
    let mut story = Story::default();
    let stream = story.create("payments", 1);
    story.call_as("ann", &[(MetadataBytes, 10_000)]);
    let member = story.member(stream, "ann");
    let commit = |story: &mut Story, to: &dyn Fn(&Position) -> Position| {
        let (writer, from) = (story.begin(), story.share(&member).position);
        story.commit(writer, &[], &[Advance { member: member.clone(), to: to(&from), from }]).map(drop)
    };
    let reason = AbortReason::OverQuota(MetadataBytes);
    assert_eq!(
        commit(&mut story, &|from| in_pieces(from, 200)),
        Err(Error::Aborted { txn: TxnId(1), reason })
    );
    commit(&mut story, &|from| in_pieces(from, 50)).unwrap();

    story.member(stream, "bob");
    story.call_as("ann", &[(MetadataBytes, 0)]);
    commit(&mut story, &|from| further(from, 10)).unwrap();
    let ranges = KeyRange::ALL.divide(200).step_by(2).collect();
    let release = Release { member: member.clone(), version: story.share(&member).version, ranges };
    assert_eq!(story.state.admit_release(release, &story.bounds()).map(drop), over_quota(MetadataBytes, 0));
    assert!(story.release_wanted(&member));
}

#[test]
fn freeing_a_client_ends_its_transactions_and_members_and_keeps_its_data_and_everyone_elses() {
    let mut story = Story::default();
    story.call_as("bob", &[]);
    let bobs = story.begin();
    story.call_as("ann", &[]);
    let stream = story.create("payments", 1);
    let (member, segment) = (story.member(stream, "ann"), story.segments(stream)[0]);
    let (decided, open, advance) = (story.begin(), story.begin(), reading(&story, &member, 10));
    story.hand_in(decided, &[(segment, 10)], std::slice::from_ref(&advance)).unwrap();
    story.close(decided.txn);
    story.decide(decided.txn);

    story.apply(Record::FreeClient {
        client: "ann".parse().unwrap(),
        deletes_groups: false,
        passes_groups_on: true,
    });
    story.obey_all();
    assert_eq!(
        [decided, open, bobs].map(|it| story.status(it)),
        [
            TxnStatus::Committed(CommitNumber(1)),
            TxnStatus::Aborted(AbortReason::ClientFreed),
            TxnStatus::Open
        ]
    );
    let counts =
        |story: &Story| [Streams, Groups, Members, OpenTransactions].map(|it| story.usage("ann").get(it));
    assert_eq!(counts(&story), [1, 1, 0, 0]);
    let member = story.member(stream, "ann");
    assert_eq!(story.share(&member).position, advance.to);

    story.apply(Record::FreeClient {
        client: "ann".parse().unwrap(),
        deletes_groups: true,
        passes_groups_on: true,
    });
    assert_eq!(counts(&story), [1, 0, 0, 0]);
}

#[test]
fn a_deleted_stream_counts_until_every_container_has_dropped_it() {
    let mut story = Story::default();
    story.call_as("ann", &[]);
    let stream = story.create("payments", 8);
    story.enact(story.state.streams.admit_delete(stream)).unwrap();
    story.obey(CONTAINERS[0]);
    assert_eq!(story.usage("ann").get(Segments), 8);
    story.obey(CONTAINERS[1]);
    assert_eq!(story.usage("ann"), Usage::default());
}

#[test]
fn ten_minutes_of_a_large_pipeline_fit_one_clients_default_quotas() {
    let mut story = Story { skips_takeovers: true, ..Story::default() };
    story.call_as("fraud-pipeline", &[]);
    let stream = story.create("payments", 300);
    for _ in 0..180_000 {
        let writer = story.begin();
        story.commit(writer, &[], &[]).unwrap();
    }
    let shadows = Vec::from_iter(story.segments(stream).into_iter().map(|segment| (segment, 40_000)));
    for _ in 0..3 {
        let txn = story.begin().txn;
        for _ in 0..1000 {
            let writer = story.join(txn).unwrap();
            story.hand_in(writer, &shadows, &[]).unwrap();
        }
    }
    (0..3000).for_each(|_| _ = story.begin());
    story.assert_all_is_charged();
    println!("{:?} for {} bytes", story.usage("fraud-pipeline"), codec::encoded_bytes(&story.state));
}

#[test]
fn one_readers_cuts_keep_no_other_client_from_cutting_the_stream() {
    let mut story = Story::default();
    story.limits.cuts_under_way = 8;
    let stream = story.create("payments", 2);
    story.call_as("mallory", &[]);
    while let Ok(cut) = story.state.admit_cut(&[stream], &story.bounds()) {
        story.apply(cut);
    }
    story.call_as("ann", &[]);
    story.begin_cut(&[stream]);
    story.obey_all();
    assert_eq!(story.cuts().len(), story.limits.cuts_under_way + 1);
    assert!(story.stream(stream).cuts_under_way.is_empty());
}

#[test]
fn two_readers_that_take_all_the_room_for_cuts_keep_no_other_client_from_cutting_the_stream() {
    let mut story = Story::default();
    story.limits.transaction_bytes = 100_000;
    let stream = story.create("payments", 2);
    for client in ["mallory", "trudy"] {
        story.call_as(client, &[]);
        while let Ok(cut) = story.state.admit_cut(&[stream], &story.bounds()) {
            story.apply(cut);
        }
    }
    story.call_as("ann", &[]);
    story.begin_cut(&[stream]);
    assert!(story.state.admit_cut(&[stream], &story.bounds()).is_err(), "there was room left");
}

#[test]
fn a_readers_cut_that_waits_for_another_stream_does_not_hold_up_retention() {
    let mut story = Story::default();
    story.call_as("ann", &[]);
    let (stream, stuck) = (story.create("payments", 1), story.create("stuck", 2));
    let retention = Retention { age: Some(TIMEOUT), bytes: None };
    story.apply(Record::ConfigureStream(stream, StreamSettings { retention, autoscale: None }));
    story.call_as("mallory", &[]);
    story.begin_cut(&[stream, stuck]);
    story.obey(CONTAINERS[0]);
    story.caller = None;
    let admit = |story: &Story| story.state.admit_retention_cut(story.stream(stream), &story.bounds());
    story.apply(admit(&story).expect("retention was held up"));
    assert!(admit(&story).is_none(), "it has one cut at a time");
}

#[test]
fn another_clients_members_leave_a_groups_owner_half_of_its_quota() {
    let mut story = Story::default();
    story.limits.all_members = 16;
    let stream = story.create("payments", 1);
    let joins = ["ann", "mallory", "ann"].into_iter().zip([0..1, 1..100, 100..200]).map(|(client, names)| {
        story.call_as(client, &[]);
        let join = |name: &u32| {
            let request = story.join_request(stream, &name.to_string());
            story.send_join(&request).is_ok()
        };
        names.take_while(join).count()
    });
    assert_eq!(Vec::from_iter(joins), [1, 5, 6]);
}

#[test]
fn another_clients_fragments_leave_a_groups_owner_half_of_its_quota() {
    let mut story = Story::default();
    story.limits.metadata_bytes = 20_000;
    let stream = story.create("payments", 1);
    story.call_as("ann", &[]);
    let member = story.member(stream, "worker");
    for (client, fits) in [("mallory", false), ("ann", true)] {
        story.call_as(client, &[]);
        let ranges = KeyRange::ALL.divide(100).step_by(2).collect();
        let release = Release { member: member.clone(), version: story.share(&member).version, ranges };
        assert_eq!(story.state.admit_release(release, &story.bounds()).is_ok(), fits, "{client}");
        let (writer, from) = (story.begin(), story.share(&member).position);
        let advance = Advance { member: member.clone(), to: in_pieces(&from, 100), from };
        assert_eq!(story.commit(writer, &[], &[advance]).is_ok(), fits, "{client}");
    }
}

#[test]
fn five_thousand_commits_a_minute_fit_a_budget_of_24_mb_and_each_is_remembered_for_ten_minutes() {
    const MEMORY: Duration = Duration::from_secs(600);
    let limits = Limits::default().within(24_000_000);
    // Clients draw their attempts at random, so those are long.
    let mut story = Story { skips_takeovers: true, limits, attempts: 1 << 63, ..Story::default() };
    story.call_as("fraud-pipeline", &[]);
    story.pass(MEMORY);
    let mut writers = Vec::new();
    for count in 0..75_000_usize {
        story.pass(Duration::from_millis(12));
        story.enact(Ok(story.state.admit_sweep(story.state.clock.uptime - MEMORY))).unwrap();
        story.obey_all();
        if let Some(oldest) = count.checked_sub(50_000) {
            assert_eq!(story.status(writers[oldest]), TxnStatus::Committed(CommitNumber(oldest as u64 + 1)));
        }
        writers.push(story.begin_as(None, None).unwrap_or_else(|error| panic!("after {count}: {error}")));
        story.commit(writers[count], &[], &[]).unwrap();
    }
    assert_eq!(story.status(writers[24_900]), TxnStatus::Forgotten);
    story.assert_all_is_charged();
    println!("{:?} for {} bytes", story.usage("fraud-pipeline"), codec::encoded_bytes(&story.state));
}

#[test]
fn a_new_leader_knows_the_outcome_owner_and_participants_of_each_ended_transaction() {
    let (mut story, mut expected) = (Story::default(), Vec::new());
    for (round, client) in ["ann", "bob", "ann"].into_iter().cycle().take(12).enumerate() {
        story.call_as(client, &[]);
        let first = story.begin();
        expected.push((Attempt(story.attempts), first, client));
        for _ in 0..round % 4 {
            let joined = story.join(first.txn).unwrap();
            expected.push((Attempt(story.attempts), joined, client));
        }
        match round % 4 {
            0 => _ = story.commit(first, &[], &[]).unwrap(),
            _ => story.apply(Record::Abort(first.txn, AbortReason::Requested)),
        }
        story.pass(Duration::from_millis(300));
    }
    let successor: State = codec::decode(&codec::encode(&story.state)).unwrap();
    for (attempt, enlisted, client) in expected {
        for transactions in [&story.state.transactions, &successor.transactions] {
            assert_eq!(transactions.enlisted(attempt), Some(enlisted));
            assert_eq!(transactions.owner(enlisted.txn), Some(&Some(client.parse().unwrap())));
            assert_eq!(transactions.status(enlisted.txn), Ok(story.status(enlisted)));
        }
    }
    story.forget_outcomes();
    assert_eq!((story.state.transactions.enlisted(Attempt(1)), story.state.usage()), (None, [].into()));
}

#[test]
fn cuts_go_on_though_outcomes_have_taken_all_that_each_client_may_hold() {
    let mut story = Story { skips_takeovers: true, ..Story::default() };
    story.limits.transaction_bytes = 100_000;
    let [stream, stuck] = ["payments", "stuck"].map(|name| story.create(name, 20));
    let clients = ["ann", "bob", "cat", "dan"];
    for client in clients {
        story.call_as(client, &[]);
        while let Ok(Enlisted { txn, .. }) = story.begin_as(None, None) {
            story.apply(Record::Abort(txn, AbortReason::Requested));
        }
    }
    while let Ok(cut) = story.state.admit_cut(&[stuck], &story.bounds()) {
        story.apply(cut);
    }
    for client in clients {
        story.call_as(client, &[]);
        story.begin_cut(&[stream]);
    }
    story.assert_all_is_charged();
}

#[test]
fn cuts_leave_room_for_the_receipts_of_what_is_open() {
    let mut story = Story::default();
    let stream = story.create("payments", 20);
    let narrow = story.create("refunds", 1);
    story.call_as("ann", &[(TransactionBytes, 4000)]);
    let writer = story.begin();
    story.fill();
    while let Ok(cut) = story.state.admit_cut(&[narrow], &story.bounds()) {
        story.apply(cut);
    }
    let shadows = Vec::from_iter(story.segments(stream).into_iter().map(|it| (it, 10)));
    story.hand_in(writer, &shadows, &[]).unwrap();
}

/// A snapshot has no index of outcomes, so equal snapshots do not show that a new leader gives the same answers.
#[test]
fn clients_at_their_limits_get_the_same_answers_from_every_leader_for_as_long_as_outcomes_are_kept() {
    const MEMORY: Duration = Duration::from_secs(3);
    const LIMIT_BYTES: u64 = 6000;
    for mut rng in (0..10).map(fastrand::Rng::with_seed) {
        let mut story = Story { skips_takeovers: true, ..Story::default() };
        story.limits.transaction_bytes = LIMIT_BYTES;
        let streams = [1, 2, 3, 8].map(|segments| story.create(&format!("s{segments}"), segments));
        let mut known = Vec::<(Attempt, Enlisted, _)>::new();
        let (mut outcomes, mut ended_at) = (BTreeMap::new(), BTreeMap::new());
        for _ in 0..1000 {
            match rng.choice(["ann", "bob", &"c".repeat(60), ""]).unwrap() {
                "" => story.caller = None,
                client => story.call_as(client, &[(TransactionBytes, rng.u64(1000..2 * LIMIT_BYTES))]),
            }
            story.attempts = rng.u64(..u64::MAX);
            let (attempt, stream) = (Attempt(story.attempts + 1), rng.choice(streams).unwrap());
            let open = known.iter().filter(|it| story.state.transactions.get(it.1.txn).is_ok());
            match (rng.u32(0..20), rng.choice(Vec::from_iter(open.cloned()))) {
                (0..2, Some((_, who, owner))) => {
                    known.extend(story.join(who.txn).map(|joined| (attempt, joined, owner)))
                }
                (2..4, Some((_, who, _))) => story.apply(Record::Abort(who.txn, AbortReason::Requested)),
                (4..10, Some((_, who, _))) => {
                    _ = story.hand_in(who, &[(story.segments(stream)[0], 10)], &[]);
                    story.close(who.txn);
                    if story.state.transactions.get(who.txn).is_ok_and(|it| it.is_complete()) {
                        _ = story.enact(Ok(story.state.decide(who.txn, &story.bounds()).ok()));
                    }
                }
                (10..12, _) => _ = story.enact(story.state.admit_cut(&[stream], &story.bounds()).map(Some)),
                (12, _) => _ = story.obey(rng.choice(CONTAINERS).unwrap()),
                (13, _) => story.pass(Duration::from_millis(250 * rng.u64(0..4))),
                (14, _) => _ = story.enact(Ok(story.state.admit_sweep(story.state.clock.uptime - MEMORY))),
                (15, _) => story.state = codec::decode(&codec::encode(&story.state)).unwrap(),
                _ => known
                    .extend(story.begin_as(None, None).map(|who| (attempt, who, story.bounds().client()))),
            }
            let State { transactions, clock, accounts, .. } = &story.state;
            known.retain(|(attempt, who, owner)| {
                let (status, found) = (story.status(*who), transactions.enlisted(*attempt));
                if status == TxnStatus::Forgotten {
                    assert!(clock.uptime.since(ended_at[&who.txn]) > MEMORY);
                    assert_eq!((found, transactions.owner(who.txn)), (None, None));
                    return false;
                }
                assert_eq!((found, transactions.owner(who.txn)), (Some(*who), Some(owner)));
                if transactions.outcome(who.txn).is_some() || outcomes.contains_key(&who.txn) {
                    assert_eq!(*outcomes.entry(who.txn).or_insert(status), status);
                    ended_at.entry(who.txn).or_insert(clock.uptime);
                }
                true
            });
            assert!(accounts.total(TransactionBytes) <= LIMIT_BYTES + LIMIT_BYTES / 3);
            story.assert_all_is_charged();
        }
        for txn in Vec::from_iter(story.state.transactions.iter().map(|(txn, _)| txn)) {
            story.apply(Record::Abort(txn, AbortReason::Requested));
        }
        story.obey_all();
        story.forget_outcomes();
        assert_eq!(story.state.accounts.total(TransactionBytes), 0);
    }
}
