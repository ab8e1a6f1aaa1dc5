//! Learns how a type is encoded, by decoding it from a source that notes what it is asked for.
//!
//! One pass can take only one variant of each enum, so passes are made until every variant has been taken, however
//! deep. The names of fields and variants count, since exchanging two of one type changes what the bytes mean. The
//! names of types do not, and nor does wrapping a value in a type of its own.

use std::any::type_name;
use std::collections::BTreeSet;
use std::slice;

use serde::de::value::{Error, U32Deserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error as _, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};

const MAX_DEPTH: usize = 64;

type Traced<'de, V> = Result<<V as Visitor<'de>>::Value, Error>;

/// Returns the shape of `T`, and adds every type within it to `types`.
pub(crate) fn trace<T: DeserializeOwned>(types: &mut BTreeSet<&'static str>) -> String {
    let mut shape = Shape::default();
    while !shape.is_complete() {
        let mut pass = Pass { types, last_number: 0, enums: Vec::new() };
        if let Err(error) = T::deserialize(Tracer::of::<T>(&mut shape, &mut pass, 0)) {
            panic!("cannot trace {}: {error}", type_name::<T>());
        }
    }
    shape.describe()
}

#[derive(Default)]
struct Shape {
    /// `None` until a pass has come this way.
    kind: Option<String>,
    parts: Vec<Shape>,
}

impl Shape {
    fn is_complete(&self) -> bool {
        self.kind.is_some() && self.parts.iter().all(Self::is_complete)
    }

    fn describe(&self) -> String {
        let parts = Vec::from_iter(self.parts.iter().map(Self::describe));
        format!("{}({})", self.kind.as_deref().unwrap_or_default(), parts.join(","))
    }
}

struct Pass<'t> {
    types: &'t mut BTreeSet<&'static str>,
    /// Numbers rise, so that every range is valid.
    last_number: u64,
    /// Those that are being decoded, outermost first, each with its depth.
    enums: Vec<(usize, &'static str)>,
}

struct Tracer<'a, 't> {
    shape: &'a mut Shape,
    pass: &'a mut Pass<'t>,
    /// The type that is being decoded.
    name: &'static str,
    depth: usize,
}

impl<'a, 't> Tracer<'a, 't> {
    fn of<T>(shape: &'a mut Shape, pass: &'a mut Pass<'t>, depth: usize) -> Self {
        let name = type_name::<T>();
        assert!(depth < MAX_DEPTH, "{name} contains itself, other than by an enum's later variants");
        pass.enums.retain(|(outer, _)| *outer < depth);
        pass.types.insert(name);
        Self { shape, pass, name, depth }
    }

    fn open<T>(self, kind: impl ToString, parts: usize) -> Parts<'a, 't> {
        self.pass.types.insert(type_name::<T>());
        self.shape.kind = Some(kind.to_string());
        self.shape.parts.resize_with(parts, Shape::default);
        Parts { shapes: self.shape.parts.iter_mut(), pass: self.pass, depth: self.depth + 1 }
    }
}

macro_rules! numbers {
    ($($method:ident $visit:ident $number:ty,)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Traced<'de, V> {
            let pass = self.open::<V::Value>(stringify!($number), 0).pass;
            pass.last_number += 1;
            visitor.$visit(pass.last_number as $number)
        }
    )*};
}

impl<'de> Deserializer<'de> for Tracer<'_, '_> {
    type Error = Error;

    numbers! {
        deserialize_u8 visit_u8 u8, deserialize_u16 visit_u16 u16, deserialize_u32 visit_u32 u32,
        deserialize_u64 visit_u64 u64, deserialize_u128 visit_u128 u128, deserialize_i8 visit_i8 i8,
        deserialize_i16 visit_i16 i16, deserialize_i32 visit_i32 i32, deserialize_i64 visit_i64 i64,
        deserialize_i128 visit_i128 i128, deserialize_f32 visit_f32 f32, deserialize_f64 visit_f64 f64,
    }

    serde::forward_to_deserialize_any! { char identifier ignored_any }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Traced<'de, V> {
        Err(Error::custom(format!("{} does not say what it is made of", self.name)))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Traced<'de, V> {
        self.open::<V::Value>("bool", 0);
        visitor.visit_bool(false)
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Traced<'de, V> {
        // Names and addresses are checked as they are decoded.
        let valid = if self.name.contains("::Address") { "host:1" } else { "name" };
        self.open::<V::Value>("text", 0);
        visitor.visit_str(valid)
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Traced<'de, V> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Traced<'de, V> {
        self.open::<V::Value>("bytes", 0);
        visitor.visit_bytes(&[])
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Traced<'de, V> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Traced<'de, V> {
        visitor.visit_some(self.open::<V::Value>("option", 1).next::<V::Value>().expect("it has one part"))
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Traced<'de, V> {
        self.open::<V::Value>("unit", 0);
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Traced<'de, V> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Traced<'de, V> {
        self.pass.types.insert(type_name::<V::Value>());
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Traced<'de, V> {
        visitor.visit_seq(self.open::<V::Value>("list", 1))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, parts: usize, visitor: V) -> Traced<'de, V> {
        visitor.visit_seq(self.open::<V::Value>("tuple", parts))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(self, _: &str, parts: usize, visitor: V) -> Traced<'de, V> {
        self.deserialize_tuple(parts, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Traced<'de, V> {
        visitor.visit_map(self.open::<V::Value>("map", 2))
    }

    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, fields: &[&str], visitor: V) -> Traced<'de, V> {
        visitor.visit_seq(self.open::<V::Value>(fields.join(" "), fields.len()))
    }

    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, variants: &[&str], visitor: V) -> Traced<'de, V> {
        let (name, kind) = (type_name::<V::Value>(), variants.join("|"));
        if let Some(outer) = self.pass.enums.iter().position(|(_, outer)| *outer == name) {
            // It contains itself. Its variants are traced further out, so any value of it will do here.
            let Parts { pass, depth, .. } = self.open::<V::Value>(format!("enum {outer} again"), 0);
            let mut unused = Shape::default();
            return visitor.visit_enum(Tracer::of::<V::Value>(&mut unused, pass, depth).open::<()>(kind, 1));
        }
        self.pass.enums.push((self.depth, name));
        visitor.visit_enum(self.open::<V::Value>(kind, variants.len()))
    }
}

/// A value's fields or elements, a map's key and value, or an enum's variants.
struct Parts<'a, 't> {
    shapes: slice::IterMut<'a, Shape>,
    pass: &'a mut Pass<'t>,
    depth: usize,
}

impl<'t> Parts<'_, 't> {
    fn next<T>(&mut self) -> Option<Tracer<'_, 't>> {
        Some(Tracer::of::<T>(self.shapes.next()?, self.pass, self.depth))
    }
}

impl<'de> SeqAccess<'de> for Parts<'_, '_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        self.next::<S::Value>().map(|tracer| seed.deserialize(tracer)).transpose()
    }
}

impl<'de> MapAccess<'de> for Parts<'_, '_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        Ok(self.next_element_seed(seed)?.expect("a value follows its key"))
    }
}

impl<'de, 'a, 't> EnumAccess<'de> for Parts<'a, 't> {
    type Error = Error;
    type Variant = Tracer<'a, 't>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self::Variant), Error> {
        let variants = self.shapes.into_slice();
        let index = variants.iter().position(|variant| !variant.is_complete()).unwrap_or(0);
        let tracer = Tracer::of::<()>(&mut variants[index], self.pass, self.depth);
        Ok((seed.deserialize(U32Deserializer::<Error>::new(index as u32))?, tracer))
    }
}

impl<'de> VariantAccess<'de> for Tracer<'_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.open::<()>("unit", 0);
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(Tracer::of::<S::Value>(self.shape, self.pass, self.depth))
    }

    fn tuple_variant<V: Visitor<'de>>(self, parts: usize, visitor: V) -> Traced<'de, V> {
        self.deserialize_tuple(parts, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &'static [&'static str], visitor: V) -> Traced<'de, V> {
        self.deserialize_struct("", fields, visitor)
    }
}
