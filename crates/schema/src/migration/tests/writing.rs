use anabranch_model::{Error, Level};

use super::*;

const REVERSIONS: [fn(Changes) -> Changes; 4] = [
    |it| it.reverted("Number", "", |id: Id| (id.epoch == 0).then_some(id.counter)),
    |it| it.reverted("Account", "limit", |limit: Option<u64>| u16::try_from(limit.unwrap_or(0)).ok()),
    |it| {
        it.reverted(
            "Account",
            "notes",
            fields!(|cents: i64| Some(BTreeMap::from([(200_u8, vec![(-1.5_f32, cents < 0)])]))),
        )
    },
    |it| {
        #[derive(Serialize, Deserialize)]
        enum Old {
            Debit { account: Id, cents: u32 },
            Credit { cents: u32, account: Id },
        }
        let revert = fields!(|account: Id, cents: i64| match (cents < 0, cents.abs().try_into().ok()?) {
            (true, cents) => Some(Old::Debit { account, cents }),
            (false, cents) => Some(Old::Credit { account, cents }),
        });
        it.reverted("Record", "Transfer", revert)
    },
];

fn reversible_without(left_out: Option<usize>) -> Changes {
    let rules = REVERSIONS.iter().enumerate().filter(|(index, _)| Some(*index) != left_out);
    let changes = rules.fold(changes_without(None), |changes, (_, rule)| rule(changes));
    Changes { written_at: Some(Level(1)), ..changes }
}

fn write(changes: Changes, record: &Record) -> anabranch_model::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    changes.build().encode_into(record, &mut bytes).map(|()| bytes)
}

fn create(account: Account) -> Record {
    Record::Create(account.into())
}

#[test]
fn what_was_read_from_the_release_is_written_again_byte_for_byte() {
    let record = reversible_without(None).build().decode(&old_batch()).unwrap();
    assert_eq!(write(reversible_without(None), &record), Ok(old_batch()));
}

#[test]
fn a_value_that_the_release_cannot_hold_is_refused_by_the_name_of_what_is_new() {
    let id = |epoch| Id { epoch, counter: 1 };
    for (record, name) in [
        (Record::Close(id(0)), "Record::Close"),
        (Record::Tick { seconds: 299 }, "Record::Tick.seconds"),
        (Record::Batch(Vec::new(), 0.0, "new".into()), "Record::Batch.2"),
        (Record::Transfer { account: id(1), cents: 1 }, "Number"),
        (Record::Transfer { account: id(0), cents: i64::MAX }, "Record::Transfer"),
        (create(Account { limit: Some(1 << 16), ..Account::default() }), "Account.limit"),
        (create(Account { is_overdrawn: true, ..Account::default() }), "Account.is_overdrawn"),
        (create(Account { tags: (Vec::new(), 0.0, Some(0), 0), ..Account::default() }), "Account.tags"),
    ] {
        let nested = Record::Batch(vec![Record::Tick { seconds: 300 }, record], 0.0, String::new());
        assert_eq!(write(reversible_without(None), &nested), Err(Error::Invalid(format!("`{name}`"))));
    }
}

#[test]
fn a_dispensable_field_is_left_out_and_another_variant_may_stand_for_a_new_one() {
    let changes = || {
        let lenient = reversible_without(None).dispensable("Record::Tick", "seconds");
        lenient.reverted("Record", "Close", |_: Id| Some(Record::Tick { seconds: 1 }))
    };
    for record in [Record::Tick { seconds: 7 }, Record::Close(Id { epoch: 1, counter: 2 })] {
        assert_eq!(write(changes(), &record), Ok(postcard::to_stdvec(&old::Record::Tick).unwrap()));
    }
}

#[test]
fn each_change_that_cannot_be_written_is_named() {
    for (index, name) in
        [r#""Number", """#, r#""Account", "limit""#, r#""Account", "notes""#].iter().enumerate()
    {
        let expected = format!("Nothing writes ({name}) for the release: declare it `reverted`.");
        assert_eq!(problems(&reversible_without(Some(index))), expected);
    }
    let wrong = reversible_without(Some(1)).reverted("Account", "limit", |limit: u8| Some(u16::from(limit)));
    assert!(problems(&wrong).contains("must take today's value"));
}
