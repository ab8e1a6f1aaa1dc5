//! Transactions that a member's commit has begun.

use anabranch_model::Resource::TransactionBytes;

use super::*;

impl Story {
    fn begin_chained(&mut self, member: &Membership) -> (Begin, Enlisted) {
        let request = Begin {
            attempt: self.attempt(),
            timeout: TIMEOUT,
            member: Some(member.clone()),
            round: None,
            outlasts_keys: false,
        };
        self.enact(self.state.admit_chained(&request, &self.bounds())).unwrap();
        let enlisted = self.state.transactions.enlisted(request.attempt).unwrap();
        (request, enlisted)
    }
}

/// The default quota has 2.8 bytes for each outcome of ten minutes at 30,000 commits a second.
#[test]
fn their_outcomes_take_under_three_bytes_and_outlast_a_failover_until_they_expire() {
    let mut story = Story::default();
    let stream = story.create("payments", 1);
    let (member, mut expected) = (story.member(stream, "ann"), Vec::new());
    for _ in 0..64 {
        let begun = [(); 10].map(|()| story.begin_chained(&member).1);
        for who in begun.into_iter().rev() {
            expected.push((who.txn, story.commit(who, &[], &[]).unwrap()));
        }
    }
    assert!(story.state.accounts.total(TransactionBytes) < 640 * 26 / 10);
    let successor: State = codec::decode(&codec::encode(&story.state)).unwrap();
    for &(txn, commit) in &expected {
        assert_eq!(successor.transactions.status(txn), Ok(TxnStatus::Committed(commit)));
        assert_eq!(successor.transactions.owner(txn), Some(&None));
    }

    story.pass(Duration::from_secs(1));
    story.apply(story.state.admit_sweep(story.state.clock.uptime).unwrap());
    assert_eq!(story.state.accounts.total(TransactionBytes), 0);
    assert_eq!(story.state.transactions.status(expected[0].0), Ok(TxnStatus::Forgotten));
}

#[test]
fn a_late_copy_of_the_request_begins_nothing_once_its_transaction_has_ended() {
    let mut story = Story::default();
    let stream = story.create("payments", 1);
    let member = story.member(stream, "ann");
    let (request, who) = story.begin_chained(&member);
    story.apply(Record::Abort(who.txn, AbortReason::Requested));
    assert_eq!(story.state.admit_chained(&request, &story.bounds()).map(drop), Err(Error::Superseded));
    assert_eq!(story.status(who), TxnStatus::Aborted(AbortReason::Requested));
}
