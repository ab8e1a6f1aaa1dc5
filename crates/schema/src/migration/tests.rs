mod writing;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::plan::plan;
use crate::{Changes, Item, Schema, fields};

mod old {
    use super::*;

    #[derive(Serialize, Deserialize)]
    pub struct Number(pub u64);

    #[derive(Serialize, Deserialize)]
    pub struct Account {
        pub holder: String,
        pub cents: i64,
        pub notes: BTreeMap<u8, Vec<(f32, bool)>>,
        pub opened_by: Option<Number>,
        pub limit: u16,
    }

    #[derive(Serialize, Deserialize)]
    pub enum Record {
        Tick,
        Open(Account),
        Credit { account: Number, cents: u32 },
        Debit { account: Number, cents: u32 },
        Batch(Vec<Record>, f64),
    }
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Id {
    epoch: u8,
    counter: u64,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct Account {
    limit: Option<u64>,
    is_overdrawn: bool,
    owner: String,
    tags: (Vec<String>, f64, Option<u8>, u128),
    opened_by: Option<Id>,
    cents: i64,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Record {
    Close(Id),
    Batch(Vec<Record>, f64, String),
    Transfer { account: Id, cents: i64 },
    Create(Box<Account>),
    Tick { seconds: u32 },
}

fn released() -> String {
    let mut schema = Schema::default();
    let record = schema.trace::<old::Record>();
    schema.items.push(Item::Value(record));
    schema.to_string()
}

const RULES: [fn(Changes) -> Changes; 12] = [
    |it| it.reads::<Record>("Record"),
    |it| it.replaced("Number", |counter| Id { epoch: 0, counter }),
    |it| it.renamed("Account", "holder", "owner"),
    |it| it.dropped("Account", "notes"),
    |it| it.added("Account", "tags"),
    |it| it.converted("Account", "limit", |limit: u16| (limit > 0).then_some(u64::from(limit))),
    |it| it.derived("Account", "is_overdrawn", fields!(|cents: i64| cents < 0)),
    |it| it.renamed("Record", "Open", "Create"),
    |it| it.derived("Record::Tick", "seconds", |()| 300_u32),
    |it| it.added("Record::Batch", "2"),
    |it| {
        it.converted(
            "Record",
            "Credit",
            fields!(|account: Id, cents: u32| Record::Transfer { account, cents: cents.into() }),
        )
    },
    |it| {
        it.converted(
            "Record",
            "Debit",
            fields!(|cents: u32, account: Id| Record::Transfer { account, cents: -i64::from(cents) }),
        )
    },
];

fn changes_without(left_out: Option<usize>) -> Changes {
    let rules = RULES.iter().enumerate().filter(|(index, _)| Some(*index) != left_out);
    rules.fold(Changes::since(&released()), |changes, (_, rule)| rule(changes))
}

fn problems(changes: &Changes) -> String {
    plan(changes).err().unwrap_or_default().join("\n")
}

fn old_batch() -> Vec<u8> {
    let account = old::Account {
        holder: "é".repeat(100),
        cents: i64::MIN,
        notes: [(200, vec![(-1.5, true)])].into(),
        opened_by: Some(old::Number(u64::MAX)),
        limit: 40_000,
    };
    let records = vec![
        old::Record::Open(account),
        old::Record::Batch(vec![old::Record::Debit { account: old::Number(7), cents: 129 }], 0.0),
        old::Record::Credit { account: old::Number(128), cents: 1 },
        old::Record::Tick,
    ];
    postcard::to_stdvec(&old::Record::Batch(records, -0.25)).unwrap()
}

#[test]
fn a_released_value_is_read_through_every_kind_of_change_and_no_further() {
    let account = Account {
        limit: Some(40_000),
        is_overdrawn: true,
        owner: "é".repeat(100),
        opened_by: Some(Id { epoch: 0, counter: u64::MAX }),
        cents: i64::MIN,
        ..Account::default()
    };
    let transfer = |counter, cents| Record::Transfer { account: Id { epoch: 0, counter }, cents };
    let records = vec![
        Record::Create(account.into()),
        Record::Batch(vec![transfer(7, -129)], 0.0, String::new()),
        transfer(128, 1),
        Record::Tick { seconds: 300 },
    ];
    let bytes = [old_batch(), b"next".into()].concat();
    let mut rest = &bytes[..];
    let read = changes_without(None).build().decode_next(&mut rest);
    assert_eq!((read, rest), (Ok(Record::Batch(records, -0.25, String::new())), &b"next"[..]));
}

#[test]
fn each_change_that_is_not_declared_is_named() {
    let named = [
        "Nothing reads `Record`",
        "`Number` was u64, and is read as Id",
        r#"("Account", "holder") is gone"#,
        r#"("Account", "notes") is gone"#,
        r#"("Account", "tags") is new"#,
        "`Account.limit` was u16, and is read as option(u64)",
        r#"("Account", "is_overdrawn") is new"#,
        r#"("Record", "Open") is gone"#,
        r#"("Record::Tick", "seconds") is new"#,
        r#"("Record::Batch", "2") is new"#,
        r#"("Record", "Credit") is gone"#,
        r#"("Record", "Debit") is gone"#,
    ];
    for (index, expected) in named.into_iter().enumerate() {
        let problems = problems(&changes_without(Some(index)));
        assert!(problems.contains(expected), "{expected}: {problems}");
    }
}

#[test]
fn a_rule_that_fits_nothing_or_returns_the_wrong_type_is_refused() {
    for stray in [
        changes_without(None).added("Account", "cents"),
        changes_without(None).dropped("Account", "cents"),
        changes_without(None).renamed("Acount", "holder", "owner"),
    ] {
        assert!(problems(&stray).contains("fits nothing"));
    }
    let wrong = changes_without(Some(5)).converted("Account", "limit", |limit: u16| Some(limit));
    assert_eq!(problems(&wrong), "The function for `Account.limit` must return option(u64).");
}

#[test]
fn damaged_bytes_give_an_error_or_a_value_and_never_a_panic() {
    let (migration, bytes) = (changes_without(None).build(), old_batch());
    for at in 0..bytes.len() {
        assert!(migration.decode_next::<Record>(&mut &bytes[..at]).is_err());
        for byte in [0, 4, 0x7f, 0xff] {
            let damaged = [&bytes[..at], &[byte], &bytes[at + 1..]].concat();
            migration.decode_next::<Record>(&mut &damaged[..]).ok();
        }
    }
    let endlessly_nested = [4, 1].repeat(1 << 20);
    assert!(migration.decode_next::<Record>(&mut &endlessly_nested[..]).is_err());
}

#[test]
fn a_schema_parses_back_from_its_text_and_tells_namesakes_apart() {
    let mut schema = Schema::default();
    let both = schema.trace::<(old::Record, Record, [u8; 16], Result<(), Option<old::Number>>)>();
    schema.items.extend([Item::Sample(r#"("a # b", [1])"#.into()), Item::Value(both)]);
    let text = schema.to_string();
    let value = "value (old::Record, tests::Record, [u8; 16], enum { Ok: unit, Err: option(Number) })\n";
    assert!(text.contains(value) && text.contains("\ntype Number = u64\n"), "{text}");
    assert_eq!(text.parse::<Schema>().unwrap().to_string(), text);
    assert_eq!("value Lost".parse::<Schema>(), Err("the type `Lost` is not defined".into()));
    assert!((1..text.len()).filter(|end| text[..*end].parse::<Schema>().is_err()).count() > text.len() / 2);
}
