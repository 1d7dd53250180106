//! Makes samples of a type, and describes it, by answering whatever its `Deserialize` asks for.
//!
//! The type says which fields and variants it has, so nobody keeps a list that could miss one.

use std::collections::{BTreeSet, VecDeque};

use serde::de::value::{Error, U32Deserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error as _, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};

use crate::Lines;

/// Every number is 1. These bytes are also a protobuf message, and a program with a name at offset
/// 1, so the types that look into their bytes accept them.
const BYTES: &[u8] = &[0x08, 0x01, 0x10, 0x01];

/// Labelled values of `T`: one with the first variant of every enum, and one for each other variant
/// of the enums that are not yet known. Adds the descriptions to `lines`.
pub fn sample<T: DeserializeOwned>(
    known_enums: &mut BTreeSet<&'static str>,
    lines: &mut Lines,
) -> Vec<(String, T)> {
    let (mut samples, mut plans) = (Vec::new(), VecDeque::from([("plain".into(), Vec::new())]));
    while let Some((label, choices)) = plans.pop_front() {
        let (is_plain, shape) = (choices.is_empty(), String::new());
        let mut sampler =
            Sampler { choices, made: 0, shape, known_enums, lines, plans: &mut plans };
        match T::deserialize(&mut sampler) {
            Ok(value) if is_plain => {
                let line = format!("type root {}", sampler.shape);
                lines.insert(line);
                samples.push((label, value));
            }
            Ok(value) => samples.push((label, value)),
            // A type may refuse a variant in this place. Its description is pinned all the same.
            Err(error) => assert!(!is_plain, "cannot sample {}: {error}", sampler.shape),
        }
    }
    samples
}

struct Sampler<'a> {
    /// The variant of each enum that is met, in turn. It is the first for those beyond the list.
    choices: Vec<u32>,
    made: usize,
    /// What has been asked for since the innermost named type began.
    shape: String,
    known_enums: &'a mut BTreeSet<&'static str>,
    lines: &'a mut Lines,
    /// The labels and choices of the samples that are yet to be made.
    plans: &'a mut VecDeque<(String, Vec<u32>)>,
}

impl Sampler<'_> {
    /// Gives what `visit` asks for a line of its own, and leaves only `name` in the enclosing one.
    fn named<T>(
        &mut self,
        name: &str,
        start: String,
        visit: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.shape += name;
        let enclosing = std::mem::replace(&mut self.shape, start);
        let value = visit(self);
        let line = std::mem::replace(&mut self.shape, enclosing);
        self.lines.insert(line.trim_end().into());
        value
    }

    fn between<T>(&mut self, [open, close]: [&str; 2], visit: impl FnOnce(&mut Self) -> T) -> T {
        self.shape += open;
        let value = visit(self);
        self.shape += close;
        value
    }
}

macro_rules! simple {
    ($($method:ident $shape:literal $visit:ident($($value:expr)?);)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            self.shape += $shape;
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Sampler<'_> {
    type Error = Error;

    simple! {
        deserialize_bool "bool" visit_bool(true);
        deserialize_u8 "u8" visit_u8(1);
        deserialize_u16 "u16" visit_u16(1);
        deserialize_u32 "u32" visit_u32(1);
        deserialize_u64 "u64" visit_u64(1);
        deserialize_u128 "u128" visit_u128(1);
        deserialize_i8 "i8" visit_i8(1);
        deserialize_i16 "i16" visit_i16(1);
        deserialize_i32 "i32" visit_i32(1);
        deserialize_i64 "i64" visit_i64(1);
        deserialize_i128 "i128" visit_i128(1);
        deserialize_f32 "f32" visit_f32(1.0);
        deserialize_f64 "f64" visit_f64(1.0);
        deserialize_char "char" visit_char('a');
        deserialize_str "text" visit_borrowed_str("a");
        deserialize_string "text" visit_borrowed_str("a");
        deserialize_bytes "bytes" visit_borrowed_bytes(BYTES);
        deserialize_byte_buf "bytes" visit_borrowed_bytes(BYTES);
        deserialize_unit "()" visit_unit();
    }

    serde::forward_to_deserialize_any! { identifier ignored_any }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom("postcard cannot decode a type that does not say what it expects"))
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.between(["Option<", ">"], |sampler| visitor.visit_some(sampler))
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.between(["[", "]"], |sampler| visitor.visit_seq(Items::new(sampler, 1, &[])))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.between(["[(", ")]"], |sampler| visitor.visit_map(Items::new(sampler, 2, &[])))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.between(["(", ")"], |sampler| visitor.visit_seq(Items::new(sampler, len, &[])))
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named(name, format!("type {name} "), |sampler| visitor.visit_newtype_struct(sampler))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named(name, format!("type {name} "), |sampler| sampler.tuple_variant(len, visitor))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named(name, format!("type {name} "), |sampler| sampler.struct_variant(fields, visitor))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.choices.resize(self.choices.len().max(self.made + 1), 0);
        if self.known_enums.insert(std::any::type_name::<V::Value>()) {
            for (number, variant) in (0..).zip(variants).skip(1) {
                let choices = [&self.choices[..self.made], &[number]].concat();
                self.plans.push_back((format!("{name}::{variant}"), choices));
            }
        }
        let number = self.choices[self.made];
        self.made += 1;
        let start = format!("variant {name} {number} {} ", variants[number as usize]);
        self.named(name, start, |sampler| visitor.visit_enum(sampler))
    }
}

impl<'de> EnumAccess<'de> for &mut Sampler<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.choices[self.made - 1]))?, self))
    }
}

impl<'de> VariantAccess<'de> for &mut Sampler<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let len = fields.len();
        self.between(["{ ", " }"], |sampler| visitor.visit_seq(Items::new(sampler, len, fields)))
    }
}

/// The fields of a struct or a tuple, or the one item of a list or a map.
struct Items<'a, 'b> {
    sampler: &'a mut Sampler<'b>,
    positions: std::ops::Range<usize>,
    names: &'static [&'static str],
}

impl<'a, 'b> Items<'a, 'b> {
    fn new(sampler: &'a mut Sampler<'b>, len: usize, names: &'static [&'static str]) -> Self {
        Items { sampler, positions: 0..len, names }
    }
}

impl<'de> SeqAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(position) = self.positions.next() else { return Ok(None) };
        self.sampler.shape += if position > 0 { ", " } else { "" };
        self.sampler.shape.extend(self.names.get(position).map(|name| format!("{name}: ")));
        seed.deserialize(&mut *self.sampler).map(Some)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.positions.len())
    }
}

impl<'de> MapAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        Ok(self.next_element_seed(seed)?.expect("a value follows its key"))
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.positions.len() / 2)
    }
}
