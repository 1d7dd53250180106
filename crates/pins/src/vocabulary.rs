//! Tells whether a value uses a variant or a field that a release did not have.

use std::collections::HashSet;

use serde::de::value::Error;
use serde::ser::{self, Error as _, Serialize, Serializer};

use crate::words;

/// The names in a release's pins: each enum with its variants, and each struct with its fields.
pub struct Vocabulary<'a>(HashSet<(&'a str, &'a str)>);

impl<'a> Vocabulary<'a> {
    /// Gathers them from the lines of any number of groups.
    pub fn new(lines: impl IntoIterator<Item = &'a str>) -> Vocabulary<'a> {
        let mut names = HashSet::new();
        for line in lines {
            match words(line)[..] {
                ["variant", of, _, name, ..] => _ = names.insert((of, name)),
                ["type", of, ref shape @ ..] => {
                    names.extend(shape.iter().filter_map(|it| Some((of, it.strip_suffix(':')?))))
                }
                _ => {}
            }
        }
        Vocabulary(names)
    }

    /// Fails with the first name in `value` that it lacks. It does not look into strings of bytes.
    pub fn check(&self, value: &impl Serialize) -> Result<(), String> {
        value.serialize(Walk { known: self, within: None }).map_err(|error| error.to_string())
    }
}

#[derive(Clone, Copy)]
struct Walk<'a> {
    known: &'a Vocabulary<'a>,
    /// The struct whose fields come next.
    within: Option<&'static str>,
}

impl Walk<'_> {
    fn meet(self, of: &str, name: &str) -> Result<Self, Error> {
        match self.known.0.contains(&(of, name)) {
            true => Ok(self),
            false => Err(Error::custom(format_args!("{of}::{name}"))),
        }
    }
}

type Name = &'static str;
type Done = Result<(), Error>;

macro_rules! without_names {
    ($($method:ident($($argument:ty),*))*) => {$(
        fn $method(self, $(_: $argument),*) -> Done {
            Ok(())
        }
    )*};
}

impl Serializer for Walk<'_> {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    without_names! {
        serialize_bool(bool) serialize_char(char) serialize_f32(f32) serialize_f64(f64)
        serialize_i8(i8) serialize_i16(i16) serialize_i32(i32) serialize_i64(i64)
        serialize_u8(u8) serialize_u16(u16) serialize_u32(u32) serialize_u64(u64)
        serialize_i128(i128) serialize_u128(u128) serialize_str(&str) serialize_bytes(&[u8])
        serialize_none() serialize_unit() serialize_unit_struct(Name)
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Done {
        value.serialize(self)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: Name, value: &T) -> Done {
        value.serialize(self)
    }

    fn serialize_unit_variant(self, of: Name, _: u32, name: Name) -> Done {
        self.meet(of, name).map(drop)
    }

    fn serialize_newtype_variant<T>(self, of: Name, _: u32, name: Name, value: &T) -> Done
    where
        T: Serialize + ?Sized,
    {
        value.serialize(self.meet(of, name)?)
    }

    fn serialize_tuple_variant(
        self,
        of: Name,
        _: u32,
        name: Name,
        _: usize,
    ) -> Result<Self, Error> {
        self.meet(of, name)
    }

    fn serialize_struct_variant(
        self,
        of: Name,
        _: u32,
        name: Name,
        _: usize,
    ) -> Result<Self, Error> {
        Walk { within: None, ..self }.meet(of, name)
    }

    fn serialize_struct(self, name: Name, _: usize) -> Result<Self, Error> {
        Ok(Walk { within: Some(name), ..self })
    }

    fn serialize_tuple_struct(self, _: Name, _: usize) -> Result<Self, Error> {
        Ok(self)
    }

    fn serialize_tuple(self, _: usize) -> Result<Self, Error> {
        Ok(self)
    }

    fn serialize_seq(self, _: Option<usize>) -> Result<Self, Error> {
        Ok(self)
    }

    fn serialize_map(self, _: Option<usize>) -> Result<Self, Error> {
        Ok(self)
    }
}

macro_rules! compound {
    ($($kind:ident $($unnamed:ident)* $([$named:ident])?;)*) => {$(
        impl ser::$kind for Walk<'_> {
            type Ok = ();
            type Error = Error;

            $(fn $unnamed<T: Serialize + ?Sized>(&mut self, value: &T) -> Done {
                value.serialize(*self)
            })*

            $(fn $named<T: Serialize + ?Sized>(&mut self, name: Name, value: &T) -> Done {
                value.serialize(self.within.map_or(Ok(*self), |of| self.meet(of, name))?)
            })?

            fn end(self) -> Done {
                Ok(())
            }
        }
    )*};
}

compound! {
    SerializeSeq serialize_element;
    SerializeTuple serialize_element;
    SerializeTupleStruct serialize_field;
    SerializeTupleVariant serialize_field;
    SerializeMap serialize_key serialize_value;
    SerializeStruct [serialize_field];
    SerializeStructVariant [serialize_field];
}

#[cfg(test)]
mod tests {
    use super::Vocabulary;

    #[derive(serde::Serialize)]
    struct Letter {
        bodies: Vec<Body>,
    }

    #[derive(serde::Serialize)]
    enum Body {
        Old(Option<Box<Body>>),
        New,
    }

    #[test]
    fn a_new_name_is_found_at_any_depth() {
        let lines = ["variant Body 0 Old Option<Body>", "type Letter { bodies: [Body] }"];
        let letter = |inner| Letter { bodies: vec![Body::Old(None), Body::Old(inner)] };
        let known = Vocabulary::new(lines);
        assert_eq!(known.check(&letter(None)), Ok(()));
        assert_eq!(known.check(&letter(Some(Body::New.into()))), Err("Body::New".into()));
        assert_eq!(Vocabulary::new([lines[0]]).check(&letter(None)), Err("Letter::bodies".into()));
    }
}
