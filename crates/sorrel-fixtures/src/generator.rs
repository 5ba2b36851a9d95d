//! Generates values of any deserializable type, until every enum variant has occurred.
//!
//! Every option is `Some` and every collection has one element, so no nested type is left out.

use std::collections::BTreeSet;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use serde::de::value::{Error, U32Deserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error as _, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};
use sorrel_wire::CELL_BYTES;
use sorrel_wire::slot::SLOT_BYTES;

/// Stands for the type itself, so that a type without an enum gets one value too.
const ROOT: &str = "root";

/// A longer tuple is taken for a key or an ID, and gets single digits to keep its text short.
const MAX_TUPLE_LENGTH: usize = 7;

/// The one value to use for a struct that validates its fields.
pub struct FixedValue {
    /// The name of the struct.
    pub type_name: &'static str,
    /// The value's encoding.
    pub bytes: Vec<u8>,
}

pub(crate) struct Generator<'de> {
    fixed_values: &'de [FixedValue],
    value_count: u64,
    /// Variants are named `PARENT/ENUM::VARIANT`, by the field or variant that holds the enum. That
    /// separates the instances of a generic enum such as `Result`.
    declared_variants: BTreeSet<String>,
    generated_variants: BTreeSet<String>,
}

/// Builds one value.
struct Builder<'de> {
    fixed_values: &'de [FixedValue],
    rng: ChaCha8Rng,
    byte_string_length: usize,
    parent_name: &'static str,
    is_in_array: bool,
    declared_variants: BTreeSet<String>,
    selected_variants: BTreeSet<String>,
}

struct Elements<'a, 'de> {
    builder: &'a mut Builder<'de>,
    names: std::vec::IntoIter<&'static str>,
}

impl<'de> Generator<'de> {
    pub fn new(fixed_values: &'de [FixedValue]) -> Self {
        Self {
            fixed_values,
            value_count: 0,
            declared_variants: [ROOT.to_owned()].into(),
            generated_variants: BTreeSet::new(),
        }
    }

    /// Returns a value and the variants in it, or `None` once every variant has occurred.
    pub fn generate_value<T: DeserializeOwned>(&mut self) -> Option<(T, BTreeSet<String>)> {
        if self.generated_variants == self.declared_variants {
            return None;
        }
        self.value_count += 1;
        // A cell body and a slot value reject every other length.
        let result = (self.build_value(3))
            .or_else(|_| self.build_value(CELL_BYTES))
            .or_else(|_| self.build_value(SLOT_BYTES));
        let (value, builder) =
            result.expect("a struct that validates its fields needs a FixedValue");
        self.declared_variants.extend(builder.declared_variants);
        (self.generated_variants).extend(builder.selected_variants.clone());
        Some((value, builder.selected_variants))
    }

    fn build_value<T: DeserializeOwned>(
        &self,
        byte_string_length: usize,
    ) -> Result<(T, Builder<'de>), Error> {
        let mut builder = Builder {
            fixed_values: self.fixed_values,
            rng: ChaCha8Rng::seed_from_u64(self.value_count),
            byte_string_length,
            parent_name: ROOT,
            is_in_array: false,
            declared_variants: BTreeSet::new(),
            selected_variants: [ROOT.to_owned()].into(),
        };
        Ok((T::deserialize(&mut builder)?, builder))
    }
}

impl<'de> Builder<'de> {
    fn access_fields(&mut self, names: Vec<&'static str>) -> Elements<'_, 'de> {
        Elements {
            builder: self,
            names: names.into_iter(),
        }
    }

    fn access_elements(&mut self, element_count: usize) -> Elements<'_, 'de> {
        self.access_fields(vec![self.parent_name; element_count])
    }
}

/// Each value exceeds the next narrower type, so a narrowed field fails to decode.
macro_rules! generate_integers {
    ($($method:ident => $visit:ident($minimum:expr),)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.rng.random_range($minimum..2 * $minimum))
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Builder<'de> {
    type Error = Error;

    generate_integers! {
        deserialize_u16 => visit_u16(1 << 8),
        deserialize_u32 => visit_u32(1 << 16),
        deserialize_u64 => visit_u64(1 << 32),
        deserialize_u128 => visit_u128(1 << 64),
    }

    serde::forward_to_deserialize_any! {
        i8 i16 i32 i64 f32 char unit_struct identifier ignored_any
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        panic!("the type of {} has no generator", self.parent_name)
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.rng.random())
    }

    fn deserialize_u8<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        // From 128 on, a byte differs from the varint of a wider type.
        let range = if self.is_in_array { 0..=9 } else { 128..=255 };
        visitor.visit_u8(self.rng.random_range(range))
    }

    /// Only the words of a byte array are floats.
    fn deserialize_f64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_f64(f64::from_le_bytes(
            [(); 8].map(|()| self.rng.random_range(0..=9)),
        ))
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_str(self.parent_name)
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let letter = self.rng.random_range(b'a'..=b'z');
        visitor.visit_bytes(&vec![letter; self.byte_string_length])
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self)
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.access_elements(1))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(self.access_elements(2))
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.is_in_array = length > MAX_TUPLE_LENGTH;
        let result = visitor.visit_seq(self.access_elements(length));
        self.is_in_array = false;
        result
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        match (self.fixed_values.iter()).find(|value| value.type_name == name) {
            Some(value) => postcard::Deserializer::from_bytes(&value.bytes)
                .deserialize_struct(name, fields, visitor)
                .map_err(Error::custom),
            None => self.struct_variant(fields, visitor),
        }
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let parent_name = self.parent_name;
        let format_name = |variant| format!("{parent_name}/{name}::{variant}");
        let index = self.rng.random_range(0..variants.len());
        (self.declared_variants).extend(variants.iter().map(format_name));
        self.selected_variants.insert(format_name(&variants[index]));
        self.parent_name = variants[index];
        visitor.visit_enum(Variant(self, index as u32))
    }
}

struct Variant<'a, 'de>(&'a mut Builder<'de>, u32);

impl<'a, 'de> EnumAccess<'de> for Variant<'a, 'de> {
    type Error = Error;
    type Variant = &'a mut Builder<'de>;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Self::Variant), Error> {
        let Self(builder, index) = self;
        Ok((seed.deserialize(U32Deserializer::new(index))?, builder))
    }
}

impl<'de> VariantAccess<'de> for &mut Builder<'de> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.access_fields(fields.to_vec()))
    }
}

impl<'de> SeqAccess<'de> for Elements<'_, 'de> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(name) = self.names.next() else {
            return Ok(None);
        };
        self.builder.parent_name = name;
        seed.deserialize(&mut *self.builder).map(Some)
    }
}

/// Keys and values alternate.
impl<'de> MapAccess<'de> for Elements<'_, 'de> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        Ok((self.next_element_seed(seed)?).expect("a value follows each key"))
    }
}
