//! How today's types differ from a release's.

use std::any::type_name;
use std::cell::Cell;
use std::sync::Arc;

use anabranch_model::Level;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Migration;
use super::plan::plan;
use super::steps::Function;
use crate::{Item, Schema, Shape};

/// A function of a released struct or variant, for [`Changes`]. Its parameters are the fields of the same names.
#[macro_export]
macro_rules! fields {
    (|$($field:ident: $type:ty),+| $body:expr) => {{
        #[derive(serde::Deserialize)]
        struct Fields {
            $($field: $type),+
        }
        |Fields { $($field),+ }| $body
    }};
}

/// Declares the differences between a released schema and today's types.
///
/// A rule's `owner` is a type's name in the released schema, or `Type::Variant` for the fields of a variant. A *member*
/// is a field or a variant. The fields of a tuple are named `0`, `1` and so on.
///
/// A function's argument may be of any type that matches the released one by name. Today's types may be used within
/// it, and are migrated by their own rules first.
#[must_use]
pub struct Changes {
    pub(super) released: Schema,
    pub(super) today: Schema,
    /// Each of the released values, and the name and shape of the type that it is now read as, if any.
    pub(super) roots: Vec<(Value, Option<(&'static str, Shape)>)>,
    pub(super) rules: Vec<Rule>,
    pub(super) written_at: Option<Level>,
    pub(super) next: Option<&'static Migration>,
}

/// A piece of a [spliced](Changes::spliced) value.
#[derive(Clone)]
pub enum Part {
    /// The tag of an enum's variant, by their names in the next release's schema.
    Variant(&'static str, &'static str),
    /// One of the released fields, byte for byte.
    Field(&'static str),
    Constant(Vec<u8>),
}

pub(super) enum Value {
    Named(&'static str),
    Item(usize),
}

pub(super) struct Rule {
    pub owner: &'static str,
    /// Empty if it is about the whole type.
    pub member: &'static str,
    pub change: Change,
    pub is_used: Cell<bool>,
}

pub(super) enum Change {
    Renamed { to: &'static str },
    Dropped,
    AddedEmpty,
    Derived(Conversion),
    Converted(Conversion),
    Spliced(Vec<Part>),
    Dispensable,
    Reverted(Conversion),
}

pub(super) struct Conversion {
    pub argument: Shape,
    pub result: Shape,
    pub function: Function,
}

impl Changes {
    /// Takes the text of a file in `formats/released`.
    pub fn since(released: &str) -> Self {
        let released = released.parse().expect("a released schema parses");
        let (today, roots, rules) = Default::default();
        Self { released, today, roots, rules, written_at: None, next: None }
    }

    /// These rules lead only as far as the next release's schema, and `next` goes on from there. So they need no change
    /// when today's types do. Call it first.
    pub fn up_to(self, next: &'static Migration) -> Self {
        assert!(self.roots.is_empty() && self.rules.is_empty(), "`up_to` comes before any rule");
        Self { today: next.released.clone(), next: Some(next), ..self }
    }

    /// Adds the rules that lead from a later release to today's types. Those for what this release lacked are passed over.
    /// Unlike [`Changes::up_to`], it converts in one step, and in both directions.
    pub fn and_later(self, later: fn(Self) -> Self) -> Self {
        let own = self.rules.len();
        let all = later(self);
        all.rules[own..].iter().for_each(|rule| rule.is_used.set(true));
        all
    }

    /// One of the schema's values is now a `T`.
    pub fn reads<T: DeserializeOwned>(mut self, value: &'static str) -> Self {
        self.add_root::<T>(Value::Named(value));
        self
    }

    /// The same, for a value that is known by its place among the schema's items.
    pub fn reads_item<T: DeserializeOwned>(&mut self, item: usize) {
        self.add_root::<T>(Value::Item(item));
    }

    fn add_root<T: DeserializeOwned>(&mut self, value: Value) {
        let shape =
            self.next.and_then(Migration::released_shape::<T>).unwrap_or_else(|| self.today.trace::<T>());
        self.roots.push((value, Some((type_name::<T>(), shape))));
    }

    /// The place of a sample among the schema's items.
    pub fn find_sample(&self, sample: impl std::fmt::Debug) -> Option<usize> {
        let sample = Item::Sample(format!("{sample:?}"));
        self.released.items.iter().position(|item| *item == sample)
    }

    /// Each sample, with its place among the schema's items.
    pub fn samples(&self) -> Vec<(usize, String)> {
        let text = |(index, item): (_, &Item)| match item {
            Item::Sample(sample) => Some((index, sample.clone())),
            Item::Value(_) => None,
        };
        self.released.items.iter().enumerate().filter_map(text).collect()
    }

    /// As [`Changes::ignores`], for a value that is known by its place.
    pub fn ignores_item(&mut self, item: usize) {
        self.roots.push((Value::Item(item), None));
    }

    pub fn is_ignored(&self, item: usize) -> bool {
        self.roots.iter().any(|root| matches!(root, (Value::Item(it), None) if *it == item))
    }

    /// One of the schema's values is no longer read.
    pub fn ignores(mut self, value: &'static str) -> Self {
        self.roots.push((Value::Named(value), None));
        self
    }

    pub fn renamed(self, owner: &'static str, member: &'static str, to: &'static str) -> Self {
        self.with(owner, member, Change::Renamed { to })
    }

    /// The field's value is thrown away.
    pub fn dropped(self, owner: &'static str, field: &'static str) -> Self {
        self.with(owner, field, Change::Dropped)
    }

    /// A new field starts as zero, false, `None`, empty or an enum's first variant, and so does every field within it.
    pub fn added(self, owner: &'static str, field: &'static str) -> Self {
        self.with(owner, field, Change::AddedEmpty)
    }

    /// A field is worked out from the released ones. The function takes as many of those [`fields!`] as it needs, or `()`.
    pub fn derived<Old: DeserializeOwned + 'static, New: Serialize + DeserializeOwned + 'static>(
        mut self,
        owner: &'static str,
        field: &'static str,
        derive: fn(Old) -> New,
    ) -> Self {
        let conversion = self.conversion(derive);
        self.with(owner, field, Change::Derived(conversion))
    }

    /// A field has another type. Or a variant is gone or has changed, and its contents become a value of the whole enum.
    pub fn converted<Old: DeserializeOwned + 'static, New: Serialize + DeserializeOwned + 'static>(
        mut self,
        owner: &'static str,
        member: &'static str,
        convert: fn(Old) -> New,
    ) -> Self {
        let conversion = self.conversion(convert);
        self.with(owner, member, Change::Converted(conversion))
    }

    /// A variant becomes a value of the whole enum, which is these parts in a row. It stands for `converted` after
    /// [`Changes::up_to`], where the result has no type in the code.
    pub fn spliced(self, owner: &'static str, variant: &'static str, parts: Vec<Part>) -> Self {
        self.with(owner, variant, Change::Spliced(parts))
    }

    /// A type is converted as a whole, wherever it occurs.
    pub fn replaced<Old: DeserializeOwned + 'static, New: Serialize + DeserializeOwned + 'static>(
        self,
        name: &'static str,
        convert: fn(Old) -> New,
    ) -> Self {
        self.converted(name, "", convert)
    }

    /// A field that is `added` or `derived` is left out of what is written for the release, whatever it holds. Without
    /// this, it must hold just what reading would give it.
    pub fn dispensable(self, owner: &'static str, field: &'static str) -> Self {
        self.with(owner, field, Change::Dispensable)
    }

    /// How to write something for the release. The function gives `None` for a value that the release cannot hold.
    ///
    /// | `member` is | the function takes | and gives |
    /// | --- | --- | --- |
    /// | a field that is `converted`, or `""` for a type that is `replaced` | today's value | the released one |
    /// | a field that is `dropped` | today's [`fields!`], or `()` | the field |
    /// | a new variant | its contents | another value of the whole enum |
    pub fn reverted<New: DeserializeOwned + 'static, Old: Serialize + DeserializeOwned + 'static>(
        mut self,
        owner: &'static str,
        member: &'static str,
        revert: fn(New) -> Option<Old>,
    ) -> Self {
        let conversion = self.conversion(revert);
        self.with(owner, member, Change::Reverted(conversion))
    }

    /// As [`Changes::build`], for a version that is still written while the cluster is at `level`.
    pub fn build_reversible(self, level: Level) -> Migration {
        Self { written_at: Some(level), ..self }.build()
    }

    /// Panics, saying what to declare, unless the rules account for exactly the differences that there are.
    pub fn build(self) -> Migration {
        plan(&self).unwrap_or_else(|problems| {
            let problems = problems.join("\n");
            panic!(
                "\nReleased data could not be read or written. In this crate's migration.rs:\n{problems}\n"
            )
        })
    }

    fn with(mut self, owner: &'static str, member: &'static str, change: Change) -> Self {
        self.rules.push(Rule { owner, member, change, is_used: Cell::new(false) });
        self
    }

    fn conversion<Old: DeserializeOwned + 'static, New: Serialize + DeserializeOwned + 'static>(
        &mut self,
        convert: fn(Old) -> New,
    ) -> Conversion {
        let function = Arc::new(move |old: &[u8]| postcard::to_stdvec(&convert(postcard::from_bytes(old)?)));
        // It is not kept by its name, which the arguments of other functions may have too.
        let argument = self.today.trace::<Old>();
        Conversion {
            argument: self.today.resolve(&argument).clone(),
            result: self.today.trace::<New>(),
            function,
        }
    }
}
