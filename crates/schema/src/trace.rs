//! Learns how a type is encoded, by decoding it from a source that notes what it is asked for.
//!
//! One pass can take only one variant of each enum, so passes are made until every variant has been taken, however
//! deep. That gives a tree, in which each of the project's own types is then replaced by its name.

use std::any::type_name;
use std::collections::BTreeMap;
use std::slice;

use serde::de::value::{Error, U32Deserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error as _, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};

use crate::{Scalar, Shape};

const MAX_DEPTH: usize = 64;

type Traced<'de, V> = Result<<V as Visitor<'de>>::Value, Error>;
type Members = &'static [&'static str];

/// Returns the shape of `T`, and adds every named type within it to `types`.
pub(crate) fn trace<T: DeserializeOwned>(types: &mut BTreeMap<String, Shape>) -> Shape {
    let mut node = Node::default();
    while !node.is_complete() {
        if let Err(error) = T::deserialize(Tracer::of::<T>(&mut node, &mut Pass::default(), 0)) {
            panic!("cannot trace {}: {error}", type_name::<T>());
        }
    }
    node.fold(types)
}

#[derive(Clone, Copy)]
enum Kind {
    Scalar(Scalar),
    Option,
    List,
    Map,
    Tuple,
    Struct(Members),
    Enum(Members),
    /// An enum within itself.
    Again(&'static str),
}

#[derive(Default)]
struct Node {
    /// `None` until a pass has come this way.
    kind: Option<Kind>,
    parts: Vec<Node>,
    /// Of the project's types that are encoded as this, outermost first. There are several if one only wraps another.
    names: Vec<&'static str>,
}

impl Node {
    fn is_complete(&self) -> bool {
        self.kind.is_some() && self.parts.iter().all(Self::is_complete)
    }

    fn add_name(&mut self, name: &'static str) {
        let name = within("::Box<", name).or(within("::Arc<", name)).unwrap_or(name);
        // The helpers that serde derives begin with two underscores.
        if name.starts_with("anabranch") && !name.contains("__") && !self.names.contains(&name) {
            self.names.push(name);
        }
    }

    fn fold(mut self, types: &mut BTreeMap<String, Shape>) -> Shape {
        let mut parts = Vec::from_iter(self.parts.into_iter().map(|part| part.fold(types)));
        let members = |names: Members, parts| names.iter().map(|&name| name.into()).zip(parts).collect();
        let shape = match self.kind.expect("it is complete") {
            Kind::Scalar(scalar) => Shape::Scalar(scalar),
            Kind::Option => Shape::Option(parts.remove(0).into()),
            Kind::List => Shape::List(parts.remove(0).into()),
            Kind::Map => Shape::Map(parts.try_into().expect("a map has keys and values")),
            Kind::Tuple => Shape::Tuple(parts),
            Kind::Struct(fields) => Shape::Struct(members(fields, parts)),
            Kind::Enum(variants) => Shape::Enum(members(variants, parts)),
            Kind::Again(name) => {
                self.names.retain(|it| *it != name);
                Shape::Named(name.into())
            }
        };
        self.names.into_iter().rfold(shape, |shape, name| {
            types.insert(name.into(), shape);
            Shape::Named(name.into())
        })
    }
}

/// The parameter in `name`, if that is the name of this generic type.
fn within(generic: &str, name: &'static str) -> Option<&'static str> {
    let (path, parameter) = name.split_once(generic)?;
    parameter.strip_suffix('>').filter(|_| !path.contains(['<', '(', '[']))
}

#[derive(Default)]
struct Pass {
    /// Numbers rise, so that every range is valid.
    last_number: u64,
    /// Those that are being decoded, outermost first, each with its depth.
    enums: Vec<(usize, &'static str)>,
}

struct Tracer<'a> {
    node: &'a mut Node,
    pass: &'a mut Pass,
    /// The type that is being decoded.
    name: &'static str,
    depth: usize,
}

impl<'a> Tracer<'a> {
    fn of<T>(node: &'a mut Node, pass: &'a mut Pass, depth: usize) -> Self {
        let name = type_name::<T>();
        assert!(depth < MAX_DEPTH, "{name} contains itself, other than by an enum's later variants");
        pass.enums.retain(|(outer, _)| *outer < depth);
        node.add_name(name);
        Self { node, pass, name, depth }
    }

    fn open<T>(self, kind: Kind, parts: usize) -> Parts<'a> {
        self.node.add_name(type_name::<T>());
        self.node.kind = Some(kind);
        self.node.parts.resize_with(parts, Node::default);
        Parts { nodes: self.node.parts.iter_mut(), pass: self.pass, depth: self.depth + 1 }
    }
}

macro_rules! numbers {
    ($($method:ident $visit:ident $number:ty: $scalar:ident,)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Traced<'de, V> {
            let pass = self.open::<V::Value>(Kind::Scalar(Scalar::$scalar), 0).pass;
            pass.last_number += 1;
            visitor.$visit(pass.last_number as $number)
        }
    )*};
}

impl<'de> Deserializer<'de> for Tracer<'_> {
    type Error = Error;

    numbers! {
        deserialize_u8 visit_u8 u8: U8, deserialize_u16 visit_u16 u16: U16,
        deserialize_u32 visit_u32 u32: U32, deserialize_u64 visit_u64 u64: U64,
        deserialize_u128 visit_u128 u128: U128, deserialize_i8 visit_i8 i8: I8,
        deserialize_i16 visit_i16 i16: I16, deserialize_i32 visit_i32 i32: I32,
        deserialize_i64 visit_i64 i64: I64, deserialize_i128 visit_i128 i128: I128,
        deserialize_f32 visit_f32 f32: F32, deserialize_f64 visit_f64 f64: F64,
    }

    serde::forward_to_deserialize_any! { char identifier ignored_any }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Traced<'de, V> {
        Err(Error::custom(format!("{} does not say what it is made of", self.name)))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Traced<'de, V> {
        self.open::<V::Value>(Kind::Scalar(Scalar::Bool), 0);
        visitor.visit_bool(false)
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Traced<'de, V> {
        // Names and addresses are checked as they are decoded.
        let valid = if self.name.contains("::Address") { "host:1" } else { "name" };
        self.open::<V::Value>(Kind::Scalar(Scalar::Text), 0);
        visitor.visit_str(valid)
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Traced<'de, V> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Traced<'de, V> {
        self.open::<V::Value>(Kind::Scalar(Scalar::Bytes), 0);
        visitor.visit_bytes(&[])
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Traced<'de, V> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Traced<'de, V> {
        let mut parts = self.open::<V::Value>(Kind::Option, 1);
        let some = parts.next::<V::Value>().expect("it has one part");
        some.node.add_name(within("::Option<", some.name).unwrap_or_default());
        visitor.visit_some(some)
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Traced<'de, V> {
        self.open::<V::Value>(Kind::Scalar(Scalar::Unit), 0);
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Traced<'de, V> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Traced<'de, V> {
        self.node.add_name(type_name::<V::Value>());
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Traced<'de, V> {
        visitor.visit_seq(self.open::<V::Value>(Kind::List, 1))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, parts: usize, visitor: V) -> Traced<'de, V> {
        visitor.visit_seq(self.open::<V::Value>(Kind::Tuple, parts))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(self, _: &str, parts: usize, visitor: V) -> Traced<'de, V> {
        self.deserialize_tuple(parts, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Traced<'de, V> {
        visitor.visit_map(self.open::<V::Value>(Kind::Map, 2))
    }

    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, fields: Members, visitor: V) -> Traced<'de, V> {
        visitor.visit_seq(self.open::<V::Value>(Kind::Struct(fields), fields.len()))
    }

    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, variants: Members, visitor: V) -> Traced<'de, V> {
        let (name, kind) = (type_name::<V::Value>(), Kind::Enum(variants));
        if self.pass.enums.iter().any(|(_, outer)| *outer == name) {
            // It contains itself. Its variants are traced further out, so any value of it will do here.
            let Parts { pass, depth, .. } = self.open::<V::Value>(Kind::Again(name), 0);
            let mut unused = Node::default();
            return visitor.visit_enum(Tracer::of::<V::Value>(&mut unused, pass, depth).open::<()>(kind, 1));
        }
        self.pass.enums.push((self.depth, name));
        visitor.visit_enum(self.open::<V::Value>(kind, variants.len()))
    }
}

/// A value's fields or elements, a map's key and value, or an enum's variants.
struct Parts<'a> {
    nodes: slice::IterMut<'a, Node>,
    pass: &'a mut Pass,
    depth: usize,
}

impl Parts<'_> {
    fn next<T>(&mut self) -> Option<Tracer<'_>> {
        Some(Tracer::of::<T>(self.nodes.next()?, self.pass, self.depth))
    }
}

impl<'de> SeqAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        self.next::<S::Value>().map(|tracer| seed.deserialize(tracer)).transpose()
    }
}

impl<'de> MapAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        Ok(self.next_element_seed(seed)?.expect("a value follows its key"))
    }
}

impl<'de, 'a> EnumAccess<'de> for Parts<'a> {
    type Error = Error;
    type Variant = Tracer<'a>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self::Variant), Error> {
        let variants = self.nodes.into_slice();
        let index = variants.iter().position(|variant| !variant.is_complete()).unwrap_or(0);
        let tracer = Tracer::of::<()>(&mut variants[index], self.pass, self.depth);
        Ok((seed.deserialize(U32Deserializer::<Error>::new(index as u32))?, tracer))
    }
}

impl<'de> VariantAccess<'de> for Tracer<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.open::<()>(Kind::Scalar(Scalar::Unit), 0);
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(Tracer::of::<S::Value>(self.node, self.pass, self.depth))
    }

    fn tuple_variant<V: Visitor<'de>>(self, parts: usize, visitor: V) -> Traced<'de, V> {
        visitor.visit_seq(self.open::<()>(Kind::Tuple, parts))
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: Members, visitor: V) -> Traced<'de, V> {
        visitor.visit_seq(self.open::<()>(Kind::Struct(fields), fields.len()))
    }
}
