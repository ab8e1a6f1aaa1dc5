//! Rewrites a value's bytes as another version's types would encode it, in one pass.
//!
//! It follows postcard's wire format: a length, an option's tag and a variant's index are varints, as is every integer
//! that is wider than a byte, and a struct is only its fields in order.

use std::sync::Arc;

use postcard::{Error, Result};

use crate::Scalar;

/// No real value is nested nearly so deep, and a damaged one must not overflow the stack.
const MAX_DEPTH: usize = 128;

pub(super) type Function = Arc<dyn Fn(&[u8]) -> Result<Vec<u8>> + Send + Sync>;

#[derive(Clone, Copy)]
pub(super) struct StepId(usize);

pub(super) enum Fault {
    Malformed(Error),
    /// The release has no place for this field or variant.
    Unwritable(Arc<str>),
}

impl From<Error> for Fault {
    fn from(error: Error) -> Self {
        Self::Malformed(error)
    }
}

/// Reads one value of one version, and writes one of the other. These comments take the first to be the released one.
pub(super) enum Step {
    Scalar(Scalar),
    List(StepId),
    Sequence(Vec<StepId>),
    /// A step for each released field, and where each of today's fields comes from.
    Rearrange(Vec<StepId>, Vec<Source>, Vec<Implied>),
    /// For each released variant, today's index for it, unless its step writes the whole enum.
    Variants(Vec<(Option<usize>, StepId)>),
    /// Gives the function what the step has written.
    Call(StepId, Function),
    /// The second reads what the first has written.
    Chain(StepId, StepId),
    Refuse(Arc<str>),
}

impl Step {
    pub fn fields(steps: Vec<StepId>, sources: Vec<Source>, implied: Vec<Implied>) -> Self {
        let is_in_place = |(index, source)| matches!(source, &Source::Field(from) if from == index);
        match sources.len() == steps.len() && sources.iter().enumerate().all(is_in_place) {
            true => Self::Sequence(steps),
            false => Self::Rearrange(steps, sources, implied),
        }
    }
}

/// A field that is left out, and must hold just what a reader would put in its place.
pub(super) struct Implied {
    pub field: usize,
    pub value: Source,
    pub name: Arc<str>,
}

pub(super) enum Source {
    /// What the step for this released field has written.
    Field(usize),
    Constant(Vec<u8>),
    /// The step reads all the released fields again.
    Derived(StepId),
}

/// Steps refer to each other by id, since a type may contain itself.
#[derive(Default)]
pub(super) struct Steps(Vec<Step>);

impl Steps {
    pub fn add(&mut self, step: Step) -> StepId {
        self.0.push(step);
        StepId(self.0.len() - 1)
    }

    /// A step that does nothing until it is [filled](Self::fill).
    pub fn reserve(&mut self) -> StepId {
        self.add(Step::Scalar(Scalar::Unit))
    }

    pub fn fill(&mut self, reserved: StepId, step: Step) {
        self.0[reserved.0] = step;
    }

    /// Whether it writes every value just as it reads it.
    pub fn changes_nothing(&self, id: StepId) -> bool {
        let (mut seen, mut unseen) = (vec![false; self.0.len()], vec![id]);
        while let Some(StepId(id)) = unseen.pop() {
            match &self.0[id] {
                _ if std::mem::replace(&mut seen[id], true) => {}
                Step::Scalar(_) => {}
                Step::List(element) => unseen.push(*element),
                Step::Sequence(fields) => unseen.extend(fields),
                Step::Variants(all) if all.iter().enumerate().all(|(index, (to, _))| *to == Some(index)) => {
                    unseen.extend(all.iter().map(|(_, contents)| contents));
                }
                _ => return false,
            }
        }
        true
    }

    pub fn run(
        &self,
        id: StepId,
        old: &mut &[u8],
        new: &mut Vec<u8>,
        depth: usize,
    ) -> std::result::Result<(), Fault> {
        if depth > MAX_DEPTH {
            return Err(Error::DeserializeBadEncoding.into());
        }
        let run = |step: &StepId, old: &mut &[u8], new: &mut Vec<u8>| self.run(*step, old, new, depth + 1);
        match &self.0[id.0] {
            Step::Scalar(scalar) => {
                let bytes = old.split_off(..scalar_bytes(*scalar, old)?);
                new.extend_from_slice(bytes.ok_or(Error::DeserializeUnexpectedEnd)?);
            }
            Step::List(element) => {
                let length = read_varint(old)?;
                postcard::to_io(&length, &mut *new)?;
                (0..length).try_for_each(|_| run(element, old, new))?;
            }
            Step::Sequence(fields) => fields.iter().try_for_each(|field| run(field, old, new))?,
            Step::Rearrange(fields, sources, implied) => {
                let (whole, mut bounds) = (*old, vec![new.len()]);
                for field in fields {
                    run(field, old, new)?;
                    bounds.push(new.len());
                }
                let write = |source: &Source, mut whole: &[u8], new: &mut Vec<u8>| {
                    match source {
                        Source::Field(index) => new.extend_from_within(bounds[*index]..bounds[index + 1]),
                        Source::Constant(bytes) => new.extend_from_slice(bytes),
                        Source::Derived(step) => return run(step, &mut whole, new),
                    }
                    Ok(())
                };
                sources.iter().try_for_each(|source| write(source, whole, new))?;
                for Implied { field, value, name } in implied {
                    let mut read_back = Vec::new();
                    write(value, &new[bounds[fields.len()]..], &mut read_back)?;
                    if read_back != new[bounds[*field]..bounds[field + 1]] {
                        return Err(Fault::Unwritable(name.clone()));
                    }
                }
                new.drain(bounds[0]..bounds[fields.len()]);
            }
            Step::Variants(variants) => {
                let (index, contents) = variants.get(read_varint(old)?).ok_or(Error::DeserializeBadEnum)?;
                if let Some(index) = index {
                    postcard::to_io(index, &mut *new)?;
                }
                run(contents, old, new)?;
            }
            Step::Call(argument, function) => {
                let start = new.len();
                run(argument, old, new)?;
                let result = function(&new[start..])?;
                new.splice(start.., result);
            }
            Step::Chain(first, second) => {
                let mut between = Vec::new();
                run(first, old, &mut between)?;
                run(second, &mut &between[..], new)?;
            }
            Step::Refuse(name) => return Err(Fault::Unwritable(name.clone())),
        }
        Ok(())
    }
}

fn read_varint(bytes: &mut &[u8]) -> Result<usize> {
    let (value, rest) = postcard::take_from_bytes(bytes)?;
    *bytes = rest;
    Ok(value)
}

/// How long the scalar at the front of `bytes` is, or would be if they were all there.
fn scalar_bytes(scalar: Scalar, bytes: &[u8]) -> Result<usize> {
    let varint_bytes = || bytes.iter().take_while(|byte| **byte >= 0x80).count() + 1;
    Ok(match scalar {
        Scalar::Unit => 0,
        Scalar::Bool | Scalar::U8 | Scalar::I8 => 1,
        Scalar::F32 => 4,
        Scalar::F64 => 8,
        Scalar::Text | Scalar::Bytes => read_varint(&mut { bytes })?.saturating_add(varint_bytes()),
        _ => varint_bytes(),
    })
}

/// How long the scalar is when it is zero or empty. All its bytes are then zero.
pub(super) fn zero_bytes(scalar: Scalar) -> usize {
    scalar_bytes(scalar, &[0]).expect("zero is a varint")
}
