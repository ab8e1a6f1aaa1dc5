//! Checks that what a release stored still *means* what it did. A schema can show only that it still decodes.

use std::collections::BTreeSet;
use std::fs;

use anabranch_model::codec::{self, decode_next};
use anabranch_model::{Lsn, Result};
use anabranch_schema::{Item, Migration, Scalar, Schema, Shape};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Layout, expand, records_folder};

/// A state, the records that the release applied to it with where their bodies lay, and the state that it came to.
type Replay = (Vec<u8>, Vec<((Lsn, u32, u32), Vec<u8>)>, Vec<u8>);

/// One released version of one format.
pub struct Released {
    name: &'static str,
    schema: Schema,
}

impl Released {
    /// Takes a name such as `objects-4`.
    pub fn load(name: &'static str) -> Self {
        let file = records_folder().join(format!("released/{name}.schema"));
        Self { name, schema: fs::read_to_string(file).expect("it is released").parse().expect("it parses") }
    }

    /// For what is stored without a version of its own, and is read without a migration. Each of the layout's shapes and
    /// samples must be just as one of the release's.
    #[track_caller]
    pub fn assert_unchanged(&self, layout: &Layout) {
        let describe = |schema, item: &Item| match item {
            Item::Value(shape) => expand(schema, shape, &[]),
            Item::Sample(sample) => sample.clone(),
        };
        let mut released = BTreeSet::from_iter(self.schema.items.iter().map(|it| describe(&self.schema, it)));
        released.extend(self.schema.types.values().map(|it| expand(&self.schema, it, &[])));
        for item in &layout.0.items {
            let is_unchanged = released.contains(&describe(&layout.0, item));
            assert!(is_unchanged, "{item:?} is not as in {}, and nothing would convert it", self.name);
        }
    }

    /// Applies records that the release applied, and requires the states that it came to, in all fields that it had.
    #[track_caller]
    pub fn assert_replays<State: Serialize + DeserializeOwned, Record: DeserializeOwned>(
        &self,
        mut replays: &[u8],
        migration: &Migration,
        apply: impl Fn(&mut State, Record, (Lsn, u32, u32)),
    ) {
        let mut today = Schema::default();
        let shape = today.trace::<State>();
        let walk =
            Walk { schema: &today, fields: self.schema.types.values().flat_map(field_names).collect() };
        let lines =
            |state: &State| walk.lines(&shape, &mut &codec::encode(state)[..]).expect("it was just encoded");
        assert!(!replays.is_empty());
        while !replays.is_empty() {
            let (before, records, after): Replay = decode_next(&mut replays).expect("the fixture is whole");
            let mut state = migration.decode(&before).expect("a released state is read");
            for (body, record) in records {
                apply(&mut state, migration.decode(&record).expect("a released record is read"), body);
            }
            let (ours, theirs) =
                (lines(&state), lines(&migration.decode(&after).expect("a released state is read")));
            let same = ours.iter().zip(&theirs).take_while(|(ours, theirs)| ours == theirs).count();
            assert_eq!(
                ours.get(same),
                theirs.get(same),
                "records of {} no longer do what they did",
                self.name
            );
        }
    }
}

fn field_names(shape: &Shape) -> Vec<&str> {
    let mut names = Vec::from_iter(shape.parts().into_iter().flat_map(field_names));
    if let Shape::Struct(fields) = shape {
        names.extend(fields.iter().map(|(name, _)| name.as_str()));
    }
    names
}

struct Walk<'a> {
    schema: &'a Schema,
    /// Fields of other names are left out.
    fields: BTreeSet<&'a str>,
}

impl Walk<'_> {
    /// Takes a value off `bytes`, and gives a line for each scalar in it, with its path. The order of a map does not count.
    fn lines(&self, shape: &Shape, bytes: &mut &[u8]) -> Result<Vec<String>> {
        let mut parts = Vec::new();
        match self.schema.resolve(shape) {
            Shape::Scalar(scalar) => return Ok(vec![format!(" = {}", scalar_text(*scalar, bytes)?)]),
            Shape::Option(element) | Shape::List(element) => {
                for index in 0..decode_next::<usize>(bytes)? {
                    parts.push((format!("[{index}]"), self.lines(element, bytes)?));
                }
            }
            Shape::Map(entry) => {
                for _ in 0..decode_next::<usize>(bytes)? {
                    let key = format!("[{}]", self.lines(&entry[0], bytes)?.concat());
                    parts.push((key, self.lines(&entry[1], bytes)?));
                }
                parts.sort();
            }
            Shape::Tuple(fields) => {
                for (index, field) in fields.iter().enumerate() {
                    parts.push((format!(".{index}"), self.lines(field, bytes)?));
                }
            }
            Shape::Struct(fields) => {
                for (name, field) in fields {
                    let part = (format!(".{name}"), self.lines(field, bytes)?);
                    parts.extend(self.fields.contains(name.as_str()).then_some(part));
                }
            }
            Shape::Enum(variants) => {
                let (name, contents) = &variants[decode_next::<usize>(bytes)?];
                parts.push((format!("::{name}"), self.lines(contents, bytes)?));
            }
            Shape::Named(_) => unreachable!("it has been resolved"),
        }
        Ok(parts
            .iter()
            .flat_map(|(step, lines)| lines.iter().map(move |line| format!("{step}{line}")))
            .collect())
    }
}

fn scalar_text(scalar: Scalar, bytes: &mut &[u8]) -> Result<String> {
    Ok(match scalar {
        Scalar::Unit => "()".into(),
        Scalar::Bool | Scalar::U8 | Scalar::I8 => decode_next::<u8>(bytes)?.to_string(),
        Scalar::U16 | Scalar::U32 | Scalar::U64 | Scalar::U128 => decode_next::<u128>(bytes)?.to_string(),
        Scalar::I16 | Scalar::I32 | Scalar::I64 | Scalar::I128 => decode_next::<i128>(bytes)?.to_string(),
        Scalar::F32 => decode_next::<f32>(bytes)?.to_string(),
        Scalar::F64 => decode_next::<f64>(bytes)?.to_string(),
        Scalar::Text | Scalar::Bytes => decode_next::<Vec<u8>>(bytes)?.escape_ascii().to_string(),
    })
}
