//! Matches released types with today's, and chooses the steps that turn the one into the other.
//!
//! Nothing is lost or made up silently. Every released field and variant needs a place today or a rule, every field of
//! today's needs a source, and every rule must be needed.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_model::codec;

use super::changes::{Change, Changes, Conversion, Part, Rule, Value};
use super::steps::{Source, Step, StepId, Steps, zero_bytes};
use super::{Migration, Root};
use crate::text::Names;
use crate::{Item, Scalar, Schema, Shape};

/// What a released value is being read as.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reading {
    /// One of today's types, which must have a place for all of it.
    Whole,
    /// The argument of [`Changes::derived`], which takes only the fields that it wants.
    Part,
    /// Itself, only to find where it ends.
    Skipped,
    /// Not at all: it is being written, from one of today's types.
    Written,
}

pub(super) struct Planner<'a> {
    pub changes: &'a Changes,
    pub steps: Steps,
    planned: BTreeMap<(&'a str, &'a str, Reading), StepId>,
    problems: BTreeSet<String>,
}

pub(super) fn plan(changes: &Changes) -> Result<Migration, Vec<String>> {
    let (steps, planned, problems) = Default::default();
    let mut planner = Planner { changes, steps, planned, problems };
    let (mut roots, mut by_type, names) = (BTreeMap::new(), BTreeMap::new(), Names::of(&changes.released));
    for (index, item) in changes.released.items.iter().enumerate() {
        let Item::Value(old) = item else { continue };
        let name = names.inline(old);
        let readers = Vec::from_iter(changes.roots.iter().filter(|(value, _)| match value {
            Value::Named(released) => *released == name,
            Value::Item(item) => *item == index,
        }));
        if readers.is_empty() {
            planner.object(format!("Nothing reads `{name}`: declare `reads` or `ignores`."));
        }
        for (today, new) in readers.into_iter().filter_map(|(_, reader)| reader.as_ref()) {
            let read = planner.plan(&name, old, new, Reading::Whole);
            let write = changes.written_at.map(|_| planner.plan_reverse(&name, old, new));
            let is_unchanged =
                write.into_iter().chain([read]).all(|step| planner.steps.changes_nothing(step));
            let root = Root { today, item: index, read, write, is_unchanged };
            roots.insert(index, root);
            by_type.insert(*today, root);
        }
    }
    for Rule { owner, member, .. } in changes.rules.iter().filter(|rule| !rule.is_used.get()) {
        planner.object(format!(
            "The rule for ({owner:?}, {member:?}) fits nothing. Use the released schema's names."
        ));
    }
    match planner.problems.is_empty() {
        true => Ok(Migration {
            steps: planner.steps,
            roots,
            by_type,
            written_at: changes.written_at,
            released: changes.released.clone(),
            next: changes.next,
        }),
        false => Err(planner.problems.into_iter().collect()),
    }
}

impl<'a> Planner<'a> {
    pub fn object(&mut self, problem: String) {
        self.problems.insert(problem);
    }

    fn target(&self, reading: Reading) -> &'a Schema {
        if reading == Reading::Skipped { &self.changes.released } else { &self.changes.today }
    }

    /// What `pick` makes of the first of `owner`'s rules that it wants. It is given each one's member and change.
    pub fn rule<T>(
        &self,
        owner: &str,
        reading: Reading,
        pick: impl Fn(&'a str, &'a Change) -> Option<T>,
    ) -> Option<T> {
        let mut rules =
            self.changes.rules.iter().filter(|rule| rule.owner == owner && reading != Reading::Skipped);
        rules.find_map(|rule| pick(rule.member, &rule.change).inspect(|_| rule.is_used.set(true)))
    }

    pub fn conversion(&self, owner: &str, member: &str, reading: Reading) -> Option<&'a Conversion> {
        self.rule(owner, reading, |name, change| match change {
            Change::Converted(conversion) if name == member => Some(conversion),
            _ => None,
        })
    }

    /// Today's name for a released member. The argument of a function may go by the released name.
    pub fn new_name(
        &self,
        owner: &str,
        member: &str,
        today: &[(String, &Shape)],
        reading: Reading,
    ) -> String {
        let renamed = self.rule(owner, reading, |name, change| match change {
            Change::Renamed { to } if name == member && today.iter().any(|(it, _)| it == to) => Some(*to),
            _ => None,
        });
        renamed.unwrap_or(member).into()
    }

    /// `place` says where in the released schema `old` is, for rules and for messages.
    fn plan(&mut self, place: &str, old: &'a Shape, new: &'a Shape, reading: Reading) -> StepId {
        self.once(old, new, reading, |planner| planner.step(place, old, new, reading))
    }

    /// Plans each pair of named types only once, so that a type may contain itself.
    pub fn once(
        &mut self,
        old: &'a Shape,
        new: &'a Shape,
        reading: Reading,
        step: impl FnOnce(&mut Self) -> Step,
    ) -> StepId {
        let id = self.steps.reserve();
        if let (Shape::Named(old), Shape::Named(new)) = (old, new) {
            if let Some(planned) = self.planned.get(&(old.as_str(), new.as_str(), reading)) {
                return *planned;
            }
            self.planned.insert((old, new, reading), id);
        }
        let step = step(self);
        self.steps.fill(id, step);
        id
    }

    fn step(&mut self, place: &str, old: &'a Shape, new: &'a Shape, reading: Reading) -> Step {
        let target = self.target(reading).resolve(new);
        match (old, target) {
            (Shape::Named(name), _) => {
                let old = &self.changes.released.types[name];
                match self.conversion(name, "", reading) {
                    Some(conversion) => self.call(name, old, conversion, new, Reading::Whole),
                    None => self.step(name, old, new, reading),
                }
            }
            (Shape::Scalar(old), Shape::Scalar(new)) if old == new => Step::Scalar(*old),
            (Shape::Option(old), Shape::Option(new)) => {
                let some = self.plan(&format!("{place}?"), old, new, reading);
                Step::Variants(vec![(Some(0), self.steps.reserve()), (Some(1), some)])
            }
            (Shape::List(_), Shape::List(_)) | (Shape::Map(_), Shape::Map(_)) => {
                let parts = old.parts().into_iter().zip(target.parts());
                let parts =
                    parts.map(|(old, new)| self.plan(&format!("{place}[]"), old, new, reading)).collect();
                Step::List(self.steps.add(Step::Sequence(parts)))
            }
            (Shape::Enum(_), Shape::Enum(_)) => self.variants(place, old, new, reading),
            (Shape::Tuple(_), Shape::Tuple(_))
            | (
                Shape::Struct(_) | Shape::Scalar(Scalar::Unit),
                Shape::Struct(_) | Shape::Scalar(Scalar::Unit),
            )
            | (Shape::Tuple(_), Shape::Scalar(Scalar::Unit)) => self.fields(place, old, target, reading),
            _ => {
                let was = Names::of(&self.changes.released).inline(old);
                let is = Names::of(&self.changes.today).inline(new);
                self.object(format!("`{place}` was {was}, and is read as {is}: declare it `replaced`, or its field `converted`."));
                Step::Scalar(Scalar::Unit)
            }
        }
    }

    fn call(
        &mut self,
        place: &str,
        old: &'a Shape,
        conversion: &'a Conversion,
        new: &Shape,
        reading: Reading,
    ) -> Step {
        if !is_alike(&self.changes.today, &conversion.result, new) {
            let wanted = Names::of(&self.changes.today).inline(new);
            self.object(format!("The function for `{place}` must return {wanted}."));
        }
        // Under this name, the rules for the place itself do not apply again.
        let argument = self.plan(&format!("the argument for {place}"), old, &conversion.argument, reading);
        Step::Call(argument, conversion.function.clone())
    }

    fn variants(&mut self, owner: &str, old: &'a Shape, new: &'a Shape, reading: Reading) -> Step {
        let today = members(self.target(reading).resolve(new));
        let variants = members(old).into_iter().map(|(name, contents)| {
            let place = format!("{owner}::{name}");
            if let Some(conversion) = self.conversion(owner, &name, reading) {
                let call = self.call(&place, contents, conversion, new, Reading::Whole);
                return (None, self.steps.add(call));
            }
            let spliced = self.rule(owner, reading, |member, change| match change {
                Change::Spliced(parts) if member == name => Some(parts),
                _ => None,
            });
            if let Some(parts) = spliced {
                return (None, self.splice(&place, contents, parts));
            }
            let new_name = self.new_name(owner, &name, &today, reading);
            let Some(index) = today.iter().position(|(it, _)| *it == new_name) else {
                self.object(format!(
                    "The variant ({owner:?}, {name:?}) is gone: declare it `renamed` or `converted`."
                ));
                return (None, self.steps.reserve());
            };
            (Some(index), self.plan(&place, contents, today[index].1, reading))
        });
        Step::Variants(variants.collect())
    }

    fn splice(&mut self, place: &str, old: &'a Shape, parts: &[Part]) -> StepId {
        let position = |shape, name: &str| {
            let position = members(shape).iter().position(|(it, _)| it == name);
            position.unwrap_or_else(|| panic!("`{place}` is spliced from `{name}`, which no schema has"))
        };
        let sources = parts.iter().map(|part| match part {
            Part::Variant(owner, name) => {
                Source::Constant(codec::encode(&position(&self.changes.today.types[*owner], name)))
            }
            Part::Field(name) => Source::Field(position(old, name)),
            Part::Constant(bytes) => Source::Constant(bytes.clone()),
        });
        let sources = sources.collect();
        let steps = old.parts().into_iter().map(|it| self.plan(place, it, it, Reading::Skipped)).collect();
        self.steps.add(Step::fields(steps, sources, Vec::new()))
    }

    fn fields(&mut self, owner: &str, old: &'a Shape, new: &'a Shape, reading: Reading) -> Step {
        let today = members(new);
        let mut sources =
            Vec::from_iter(today.iter().map(|(name, new)| self.derived(owner, name, old, new, reading)));
        let mut steps = Vec::new();
        for (name, old) in members(old) {
            let (place, new_name) = (format!("{owner}.{name}"), self.new_name(owner, &name, &today, reading));
            let index = today.iter().position(|(it, _)| *it == new_name);
            let is_dropped = || {
                let wanted =
                    |member, change: &_| (member == name && matches!(change, Change::Dropped)).then_some(());
                reading == Reading::Part || self.rule(owner, reading, wanted).is_some()
            };
            if index.is_none() && !is_dropped() {
                self.object(format!(
                    "The field ({owner:?}, {name:?}) is gone: declare it `renamed` or `dropped`."
                ));
            }
            let Some(index) = index.filter(|index| sources[*index].is_none()) else {
                steps.push(self.plan(&place, old, old, Reading::Skipped));
                continue;
            };
            sources[index] = Some(Source::Field(steps.len()));
            steps.push(match self.conversion(owner, &name, reading) {
                Some(conversion) => {
                    let call = self.call(&place, old, conversion, today[index].1, Reading::Whole);
                    self.steps.add(call)
                }
                None => self.plan(&place, old, today[index].1, reading),
            });
        }
        let sources = sources.into_iter().zip(&today);
        let sources = Vec::from_iter(
            sources.map(|(it, (name, new))| it.unwrap_or_else(|| self.added(owner, name, new))),
        );
        Step::fields(steps, sources, Vec::new())
    }

    pub fn derived(
        &mut self,
        owner: &str,
        field: &str,
        old: &'a Shape,
        new: &Shape,
        reading: Reading,
    ) -> Option<Source> {
        let conversion = self.rule(owner, reading, |name, change| match change {
            Change::Derived(conversion) if name == field => Some(conversion),
            _ => None,
        })?;
        let call = self.call(&format!("{owner}.{field}"), old, conversion, new, Reading::Part);
        Some(Source::Derived(self.steps.add(call)))
    }

    pub fn added(&mut self, owner: &str, field: &str, new: &Shape) -> Source {
        let wanted = |name, change: &_| (name == field && matches!(change, Change::AddedEmpty)).then_some(());
        if self.rule(owner, Reading::Whole, wanted).is_none() {
            self.object(format!("The field ({owner:?}, {field:?}) is new: declare it `added` or `derived`."));
        }
        Source::Constant(vec![0; empty_bytes(&self.changes.today, new)])
    }
}

pub(super) fn members(shape: &Shape) -> Vec<(String, &Shape)> {
    match shape {
        Shape::Struct(members) | Shape::Enum(members) => {
            members.iter().map(|(name, it)| (name.clone(), it)).collect()
        }
        _ => shape.parts().into_iter().enumerate().map(|(index, it)| (index.to_string(), it)).collect(),
    }
}

/// Whether the two differ at most in the names of types.
pub(super) fn is_alike(schema: &Schema, one: &Shape, other: &Shape) -> bool {
    let (one, other) = (schema.resolve(one), schema.resolve(other));
    let (ours, theirs) = (one.parts(), other.parts());
    one == other
        || ((one.kind(), ours.len()) == (other.kind(), theirs.len())
            && ours.into_iter().zip(theirs).all(|(one, other)| is_alike(schema, one, other)))
}

/// An empty value is encoded as so many zeros.
fn empty_bytes(schema: &Schema, shape: &Shape) -> usize {
    match schema.resolve(shape) {
        Shape::Scalar(scalar) => zero_bytes(*scalar),
        Shape::Option(_) | Shape::List(_) | Shape::Map(_) => 1,
        Shape::Enum(variants) => 1 + empty_bytes(schema, &variants[0].1),
        fields => fields.parts().into_iter().map(|part| empty_bytes(schema, part)).sum(),
    }
}
