//! A schema as text.
//!
//! ```text
//! value Record
//! sample [1, 2, 3]
//!
//! type Record = enum {
//!     Append: struct { segment: SegmentId, marks: map(text, list(u64)) }
//!     Seal: (SegmentId, option([u8; 16]))
//! }
//! ```
//!
//! Types are in the order of their names, and each field or variant has a line. So a change shows in review as what it
//! is, and two changes seldom conflict.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use crate::{Item, Schema, Shape};

/// A tuple of so many equal parts is written as an array.
const LEAST_ARRAY: usize = 4;

impl fmt::Display for Schema {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names = Names::of(self);
        for item in &self.items {
            match item {
                Item::Value(shape) => writeln!(f, "value {}", names.inline(shape))?,
                Item::Sample(sample) => writeln!(f, "sample {sample}")?,
            }
        }
        let types = self.types.iter().map(|(name, shape)| (&names.0[name.as_str()], shape));
        for (name, shape) in BTreeMap::from_iter(types) {
            writeln!(f, "\ntype {name} = {}", names.write(shape, ["\n    ", "\n    ", "\n"]))?;
        }
        Ok(())
    }
}

/// Each type's name, with only as much of its path as tells it from the others.
pub(crate) struct Names<'a>(BTreeMap<&'a str, String>);

impl<'a> Names<'a> {
    pub fn of(schema: &'a Schema) -> Self {
        let mut names = BTreeMap::new();
        for segments in 1.. {
            let mut namesakes: BTreeMap<_, Vec<_>> = BTreeMap::new();
            for name in schema.types.keys().filter(|name| !names.contains_key(name.as_str())) {
                namesakes.entry(shorten(name, segments)).or_default().push(name.as_str());
            }
            if namesakes.is_empty() {
                break;
            }
            let unique = namesakes.into_iter().filter(|(_, full)| full.len() == 1);
            names.extend(unique.map(|(short, full)| (full[0], short)));
        }
        Self(names)
    }

    pub fn inline(&self, shape: &Shape) -> String {
        self.write(shape, [" ", ", ", " "])
    }

    fn write(&self, shape: &Shape, [before, between, after]: [&str; 3]) -> String {
        let parts = || Vec::from_iter(shape.parts().into_iter().map(|part| self.inline(part))).join(", ");
        let members = |members: &[(String, Shape)]| {
            let members = members.iter().map(|(name, shape)| format!("{name}: {}", self.inline(shape)));
            format!("{{{before}{}{after}}}", Vec::from_iter(members).join(between))
        };
        match shape {
            Shape::Scalar(scalar) => scalar.to_string(),
            Shape::Named(name) => self.0[name.as_str()].clone(),
            Shape::Option(_) | Shape::List(_) | Shape::Map(_) => format!("{}({})", shape.kind(), parts()),
            Shape::Tuple(all) if all.len() >= LEAST_ARRAY && all.iter().all(|part| *part == all[0]) => {
                format!("[{}; {}]", self.inline(&all[0]), all.len())
            }
            Shape::Tuple(_) => format!("({})", parts()),
            Shape::Struct(fields) => format!("struct {}", members(fields)),
            Shape::Enum(variants) => format!("enum {}", members(variants)),
        }
    }
}

/// Keeps the last `segments` of each path in a type's name, which has several if the type is generic.
fn shorten(name: &str, segments: usize) -> String {
    let paths = name.split_inclusive(|c: char| !c.is_alphanumeric() && !"_:".contains(c));
    let ends =
        paths.map(|path| path.rmatch_indices("::").nth(segments - 1).map_or(path, |(at, _)| &path[at + 2..]));
    String::from_iter(ends)
}

impl FromStr for Schema {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (mut schema, mut parser) = (Self::default(), Parser { rest: text, used: Vec::new() });
        while !parser.rest.trim_start().is_empty() {
            if parser.take("#") {
                parser.line();
            } else if parser.take("sample ") {
                schema.items.push(Item::Sample(parser.line().into()));
            } else if parser.take("value ") {
                schema.items.push(Item::Value(parser.shape()?));
            } else {
                parser.expect("type ")?;
                let name = parser.type_name().into();
                parser.expect("=")?;
                schema.types.insert(name, parser.shape()?);
            }
        }
        match parser.used.iter().find(|name| !schema.types.contains_key(**name)) {
            Some(name) => Err(format!("the type `{name}` is not defined")),
            None => Ok(schema),
        }
    }
}

struct Parser<'a> {
    rest: &'a str,
    /// The names of the types that have been referred to.
    used: Vec<&'a str>,
}

impl<'a> Parser<'a> {
    fn take(&mut self, token: &str) -> bool {
        self.rest.trim_start().strip_prefix(token).inspect(|rest| self.rest = rest).is_some()
    }

    fn expect(&mut self, token: &str) -> Result<(), String> {
        self.take(token).then_some(()).ok_or_else(|| format!("expected `{token}` before `{}`", self.line()))
    }

    fn until(&mut self, is_end: impl FnMut(char) -> bool) -> &'a str {
        let rest = self.rest.trim_start();
        let (taken, rest) = rest.split_at(rest.find(is_end).unwrap_or(rest.len()));
        self.rest = rest;
        taken
    }

    fn line(&mut self) -> &'a str {
        self.until(|c| c == '\n').trim_end()
    }

    fn type_name(&mut self) -> &'a str {
        let mut depth = 0;
        self.until(|c| {
            depth += i32::from(c == '<') - i32::from(c == '>');
            depth == 0 && !c.is_alphanumeric() && !"_:>".contains(c)
        })
    }

    fn shape(&mut self) -> Result<Shape, String> {
        if self.take("[") {
            let element = self.shape()?;
            self.expect(";")?;
            let length = self.until(|c| c == ']').parse().map_err(|_| "an array has no length")?;
            return self.expect("]").map(|()| Shape::Tuple(vec![element; length]));
        }
        Ok(match self.type_name() {
            "" => Shape::Tuple(self.parts()?),
            "option" => self.exactly().map(|[part]| Shape::Option(part.into()))?,
            "list" => self.exactly().map(|[part]| Shape::List(part.into()))?,
            "map" => Shape::Map(Box::new(self.exactly()?)),
            "struct" => Shape::Struct(self.members()?),
            "enum" => Shape::Enum(self.members()?),
            name => name.parse().map(Shape::Scalar).unwrap_or_else(|_| {
                self.used.push(name);
                Shape::Named(name.into())
            }),
        })
    }

    fn exactly<const N: usize>(&mut self) -> Result<[Shape; N], String> {
        self.parts()?.try_into().map_err(|_| format!("expected {N} parts before `{}`", self.line()))
    }

    fn parts(&mut self) -> Result<Vec<Shape>, String> {
        self.between("(", ")", Self::shape)
    }

    fn members(&mut self) -> Result<Vec<(String, Shape)>, String> {
        self.between("{", "}", |parser| {
            let name = parser.until(|c| !c.is_alphanumeric() && c != '_');
            parser.expect(":")?;
            Ok((name.into(), parser.shape()?))
        })
    }

    fn between<T>(
        &mut self,
        open: &str,
        close: &str,
        item: impl Fn(&mut Self) -> Result<T, String>,
    ) -> Result<Vec<T>, String> {
        self.expect(open)?;
        let mut items = Vec::new();
        while !self.take(close) {
            items.push(item(self)?);
            self.take(",");
        }
        Ok(items)
    }
}
