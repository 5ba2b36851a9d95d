//! Converts Rust values to plain JavaScript values, with names in camel case.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::SystemTime;

use bytes::Bytes;
use js_sys::{Array, Date, Object, Reflect, Uint8Array};
use wasm_bindgen::JsValue;

pub trait ToJs {
    fn to_js(&self) -> JsValue;
}

thread_local! {
    /// An inbox page repeats a few names thousands of times.
    static NAMES: RefCell<BTreeMap<&'static str, JsValue>> = RefCell::default();
}

/// An identifier of Rust, which converts to camel case.
pub struct Name(pub &'static str);

/// Omits the properties that are `undefined`.
pub fn build_object(properties: &[(&'static str, &dyn ToJs)]) -> JsValue {
    let object = Object::new();
    for &(name, value) in properties {
        let value = value.to_js();
        if !value.is_undefined() {
            Reflect::set(&object, &Name(name).to_js(), &value).expect("a new object is writable");
        }
    }
    object.into()
}

/// Converts `snake_case` and `UpperCamelCase`.
pub fn convert_name(name: &str) -> JsValue {
    let convert_word = |(index, word): (usize, &str)| match (index, word.split_at(1)) {
        (0, (first, rest)) => first.to_ascii_lowercase() + rest,
        (_, (first, rest)) => first.to_ascii_uppercase() + rest,
    };
    String::from_iter(name.split('_').enumerate().map(convert_word)).into()
}

impl ToJs for Name {
    fn to_js(&self) -> JsValue {
        NAMES.with_borrow_mut(|names| {
            (names.entry(self.0).or_insert_with(|| convert_name(self.0))).clone()
        })
    }
}

impl<T: ToJs> ToJs for Option<T> {
    fn to_js(&self) -> JsValue {
        self.as_ref().map_or(JsValue::UNDEFINED, T::to_js)
    }
}

impl<T: ToJs> ToJs for Vec<T> {
    fn to_js(&self) -> JsValue {
        Array::from_iter(self.iter().map(T::to_js)).into()
    }
}

/// Implements [`ToJs`] for each type as the expression.
macro_rules! convert_with {
    ($($type:ty),+ => |$value:pat_param| $expression:expr) => {$(
        impl $crate::values::ToJs for $type {
            fn to_js(&self) -> wasm_bindgen::JsValue {
                let $value = self;
                $expression.into()
            }
        }
    )+};
}

/// Converts a struct to an object. It stops compiling when the struct gains a field.
macro_rules! convert_struct {
    ($type:ident { $($field:ident),+ $(,)? }) => {
        convert_with!($type => |$type { $($field),+ }| build_object(&[$((stringify!($field), $field)),+]));
    };
}

/// Converts a variant to an object with its name as `type`. A field may be renamed, as in a pattern.
macro_rules! convert_enum {
    ($type:ident { $($variant:ident $({ $($field:ident $(: $name:ident)?),+ })?),+ $(,)? }) => {
        convert_with!($type => |value| match value {$(
            $type::$variant $({ $($field),+ })? => build_object(&[
                ("type", &Name(stringify!($variant))),
                $($(([$(stringify!($name),)? stringify!($field)][0], $field)),+)?
            ])
        ),+});
    };
}

pub(crate) use {convert_enum, convert_struct, convert_with};

convert_with!(() => |()| JsValue::UNDEFINED);
convert_with!(bool => |value| *value);
convert_with!(String => |text| text);
// No count or sequence number reaches 2^53.
convert_with!(u64, usize => |number| *number as f64);
convert_with!(Bytes => |bytes| Uint8Array::from(&**bytes));
convert_with!(SystemTime => |time| {
    let duration = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    Date::new(&(duration.as_millis() as f64).into())
});
