//! Chooses the steps that write today's types as a release would, by the same rules that read them.
//!
//! Every released field needs a source. Whatever else today's value has must be what reading would give it again, or be
//! declared dispensable. Otherwise that value is refused, so the release never sees a part of one.

use super::changes::{Change, Conversion};
use super::plan::{Planner, Reading, is_alike, members};
use super::steps::{Implied, Source, Step, StepId};
use crate::{Scalar, Shape};

impl<'a> Planner<'a> {
    /// The step reads a `new`, and writes an `old`.
    pub(super) fn plan_reverse(&mut self, place: &str, old: &'a Shape, new: &'a Shape) -> StepId {
        self.once(old, new, Reading::Written, |planner| planner.reverse_step(place, old, new))
    }

    fn reverse_step(&mut self, place: &str, old: &'a Shape, new: &'a Shape) -> Step {
        use Shape::{Enum, List, Map, Named, Option, Struct, Tuple};
        const UNIT: Scalar = Scalar::Unit;
        let source = self.changes.today.resolve(new);
        match (old, source) {
            (Named(name), _) => {
                let old = &self.changes.released.types[name];
                match self.conversion(name, "", Reading::Written) {
                    Some(_) => self.require_reverted(name, "", old, new),
                    None => self.reverse_step(name, old, new),
                }
            }
            (Shape::Scalar(old), Shape::Scalar(new)) if old == new => Step::Scalar(*old),
            (Option(_), Option(_)) | (List(_), List(_)) | (Map(_), Map(_)) => {
                let place = format!("{place}{}", if matches!(old, Option(_)) { "?" } else { "[]" });
                let parts = old.parts().into_iter().zip(source.parts());
                let parts = parts.map(|(old, new)| self.plan_reverse(&place, old, new)).collect();
                self.alike(source, parts)
            }
            (Enum(_), Enum(_)) => self.reverse_variants(place, old, source),
            (Tuple(_), Tuple(_) | Shape::Scalar(UNIT))
            | (Struct(_) | Shape::Scalar(UNIT), Struct(_) | Shape::Scalar(UNIT)) => {
                self.reverse_fields(place, old, source)
            }
            _ => {
                self.object(format!("`{place}` cannot be written from its type: check what is `reverted`."));
                Step::Scalar(UNIT)
            }
        }
    }

    /// A step that keeps a shape as it is, given one for each of its parts.
    fn alike(&mut self, shape: &Shape, parts: Vec<StepId>) -> Step {
        let variants = |parts: Vec<StepId>| Step::Variants((0..).map(Some).zip(parts).collect());
        match shape {
            Shape::Scalar(scalar) => Step::Scalar(*scalar),
            Shape::Option(_) => variants(vec![self.steps.reserve(), parts[0]]),
            Shape::Enum(_) => variants(parts),
            Shape::List(_) | Shape::Map(_) => Step::List(self.steps.add(Step::Sequence(parts))),
            Shape::Tuple(_) | Shape::Struct(_) | Shape::Named(_) => Step::Sequence(parts),
        }
    }

    /// Passes one of today's values on unchanged.
    fn copy(&mut self, shape: &'a Shape) -> StepId {
        self.once(shape, shape, Reading::Written, |planner| {
            let shape = planner.changes.today.resolve(shape);
            let parts = shape.parts().into_iter().map(|part| planner.copy(part)).collect();
            planner.alike(shape, parts)
        })
    }

    fn reverse_variants(&mut self, owner: &str, old: &'a Shape, new: &'a Shape) -> Step {
        let (whole, released, today) = (self.steps.reserve(), members(old), members(new));
        let variants = today.iter().map(|(name, contents)| {
            let index = released.iter().position(|(old_name, _)| {
                self.conversion(owner, old_name, Reading::Written).is_none()
                    && self.new_name(owner, old_name, &today, Reading::Written) == *name
            });
            let step = match (index, self.reversion(owner, name)) {
                (Some(index), _) => {
                    let (old_name, old) = &released[index];
                    return (Some(index), self.plan_reverse(&format!("{owner}::{old_name}"), old, contents));
                }
                (None, Some(reversion)) => {
                    let (place, result) = (format!("{owner}::{name}"), reversion.result.parts()[0]);
                    let write = match is_alike(&self.changes.today, result, new) {
                        true => whole,
                        false => self.plan_reverse(&format!("the result for {place}"), old, result),
                    };
                    self.revert(&place, contents, reversion, write)
                }
                (None, None) => Step::Refuse(format!("{owner}::{name}").into()),
            };
            (None, self.steps.add(step))
        });
        let variants = Step::Variants(variants.collect());
        self.steps.fill(whole, variants);
        Step::Sequence(vec![whole])
    }

    fn reverse_fields(&mut self, owner: &str, old: &'a Shape, new: &'a Shape) -> Step {
        let today = members(new);
        let mut derived = Vec::from_iter(
            today.iter().map(|(name, new)| self.derived(owner, name, old, new, Reading::Whole)),
        );
        let (mut steps, mut sources) = (vec![None; today.len()], Vec::new());
        for (name, old) in members(old) {
            let new_name = self.new_name(owner, &name, &today, Reading::Written);
            let index = today.iter().position(|(it, _)| *it == new_name).filter(|it| derived[*it].is_none());
            let Some(index) = index else {
                let restore = self.require_reverted(owner, &name, old, new);
                sources.push(Source::Derived(self.steps.add(restore)));
                continue;
            };
            sources.push(Source::Field(index));
            steps[index] = Some(match self.conversion(owner, &name, Reading::Written) {
                Some(_) => {
                    let revert = self.require_reverted(owner, &name, old, today[index].1);
                    self.steps.add(revert)
                }
                None => self.plan_reverse(&format!("{owner}.{name}"), old, today[index].1),
            });
        }
        let mut implied = Vec::new();
        for (field, (name, shape)) in today.iter().enumerate().filter(|(field, _)| steps[*field].is_none()) {
            let wanted =
                |member, change: &_| (member == name && matches!(change, Change::Dispensable)).then_some(());
            if self.rule(owner, Reading::Written, wanted).is_none() {
                let value = derived[field].take().unwrap_or_else(|| self.added(owner, name, shape));
                implied.push(Implied { field, value, name: format!("{owner}.{name}").into() });
            }
        }
        let steps =
            steps.into_iter().zip(today).map(|(step, (_, shape))| step.unwrap_or_else(|| self.copy(shape)));
        Step::fields(steps.collect(), sources, implied)
    }

    fn reversion(&self, owner: &str, member: &str) -> Option<&'a Conversion> {
        self.rule(owner, Reading::Written, |name, change| match change {
            Change::Reverted(conversion) if name == member => Some(conversion),
            _ => None,
        })
    }

    fn require_reverted(&mut self, owner: &str, member: &str, old: &'a Shape, from: &'a Shape) -> Step {
        let Some(reversion) = self.reversion(owner, member) else {
            self.object(format!(
                "Nothing writes ({owner:?}, {member:?}) for the release: declare it `reverted`."
            ));
            return Step::Scalar(Scalar::Unit);
        };
        let place = [owner, member].join(if member.is_empty() { "" } else { "." });
        let write = self.plan_reverse(&format!("the result for {place}"), old, reversion.result.parts()[0]);
        self.revert(&place, from, reversion, write)
    }

    /// Gives the function a value of the shape `from`, and gives its result to `write`.
    fn revert(&mut self, place: &str, from: &'a Shape, reversion: &'a Conversion, write: StepId) -> Step {
        let call = Step::Call(self.argument(place, from, &reversion.argument), reversion.function.clone());
        let result = Step::Variants(vec![(None, self.steps.add(Step::Refuse(place.into()))), (None, write)]);
        Step::Chain(self.steps.add(call), self.steps.add(result))
    }

    /// A function takes the whole value, or some of its fields.
    fn argument(&mut self, place: &str, from: &'a Shape, wanted: &'a Shape) -> StepId {
        let schema = &self.changes.today;
        if is_alike(schema, from, wanted) {
            return self.copy(from);
        }
        let fields = members(schema.resolve(from));
        let find = |(name, shape)| fields.iter().position(|it| it.0 == name && is_alike(schema, it.1, shape));
        let chosen: Option<Vec<_>> =
            members(wanted).into_iter().map(|it| find(it).map(Source::Field)).collect();
        let chosen = chosen.filter(|_| matches!(wanted, Shape::Struct(_) | Shape::Scalar(Scalar::Unit)));
        if chosen.is_none() {
            self.object(format!(
                "The function that reverts `{place}` must take today's value, or fields of it."
            ));
        }
        let steps = fields.iter().map(|(_, shape)| self.copy(shape)).collect();
        self.steps.add(Step::fields(steps, chosen.unwrap_or_default(), Vec::new()))
    }
}
