//! A format's types, as data.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;

/// Everything that decides what one format's bytes mean. It prints as text, and parses back.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Schema {
    pub items: Vec<Item>,
    /// By their full paths if they were traced, and by short names if they were parsed.
    pub types: BTreeMap<String, Shape>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Item {
    /// Something that is encoded by itself, such as a record or a call.
    Value(Shape),
    /// One line that stands for something laid out by hand, such as a header's bytes.
    Sample(String),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Shape {
    Scalar(Scalar),
    Option(Box<Shape>),
    List(Box<Shape>),
    Map(Box<[Shape; 2]>),
    Tuple(Vec<Shape>),
    Struct(Vec<(String, Shape)>),
    Enum(Vec<(String, Shape)>),
    /// One of [`Schema::types`].
    Named(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumString)]
#[strum(serialize_all = "lowercase")]
pub enum Scalar {
    Unit,
    Bool,
    U8,
    U16,
    U32,
    U64,
    U128,
    I8,
    I16,
    I32,
    I64,
    I128,
    F32,
    F64,
    Text,
    Bytes,
}

impl Schema {
    /// Gives the shape of `T`, and adds every named type within it.
    pub fn trace<T: DeserializeOwned>(&mut self) -> Shape {
        crate::trace::trace::<T>(&mut self.types)
    }

    /// What a name stands for. Any other shape stands for itself.
    pub fn resolve<'a>(&'a self, mut shape: &'a Shape) -> &'a Shape {
        while let Shape::Named(name) = shape {
            shape = &self.types[name];
        }
        shape
    }
}

impl Shape {
    /// Its fields or elements, a map's key and value, or its variants.
    pub fn parts(&self) -> Vec<&Self> {
        match self {
            Self::Scalar(_) | Self::Named(_) => Vec::new(),
            Self::Option(part) | Self::List(part) => vec![part],
            Self::Map(parts) => parts.iter().collect(),
            Self::Tuple(parts) => parts.iter().collect(),
            Self::Struct(parts) | Self::Enum(parts) => parts.iter().map(|(_, part)| part).collect(),
        }
    }

    /// All that there is to it beside its [parts](Self::parts).
    pub fn kind(&self) -> String {
        let names = |parts: &[(String, Self)]| Vec::from_iter(parts.iter().map(|(name, _)| name.clone()));
        match self {
            Self::Scalar(scalar) => scalar.to_string(),
            Self::Option(_) => "option".into(),
            Self::List(_) => "list".into(),
            Self::Map(_) => "map".into(),
            Self::Tuple(_) => "tuple".into(),
            Self::Struct(fields) => names(fields).join(" "),
            Self::Enum(variants) => names(variants).join("|"),
            Self::Named(name) => name.clone(),
        }
    }
}
