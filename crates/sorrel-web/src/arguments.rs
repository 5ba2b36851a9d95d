//! Reads and checks the values of a caller, who may not use TypeScript.

use std::time::Duration;

use bytes::Bytes;
use js_sys::{Array, JsString, Number, Reflect, Uint8Array};
use sorrel_client::{
    BlobId, BlobSelector, ClientError, Cursor, DeviceError, DeviceId, LinkCode, MAX_BLOB_BYTES,
    PushEndpoint, RecordId, RelayUrl, SendOptions, WebPushKeys,
};
use wasm_bindgen::{JsCast, JsValue};

use crate::error::CallError;

/// A JavaScript timer takes at most 2^31 ms, so a longer time limit is shortened to this.
const MAX_TIME_LIMIT: Duration = Duration::from_secs(24 * 24 * 60 * 60);

/// Far above any key, ID, name or URL.
const MAX_TEXT_LENGTH: usize = 1 << 16;

pub type Parsed<T> = Result<T, CallError>;

pub trait FromJs: Sized {
    /// `name` is that of the parameter.
    fn from_js(value: JsValue, name: &str) -> Parsed<Self>;
}

/// An object of named values.
pub struct Arguments(pub JsValue);

/// A duration that a timer waits for.
pub struct TimeLimit(pub Duration);

impl Arguments {
    pub fn read<T: FromJs>(&self, name: &str) -> Parsed<T> {
        T::from_js(
            Reflect::get(&self.0, &name.into()).unwrap_or_default(),
            name,
        )
    }

    pub fn read_flag(&self, name: &str) -> Parsed<bool> {
        Ok(self.read::<Option<bool>>(name)?.unwrap_or(false))
    }

    pub fn read_send_options(&self) -> Parsed<SendOptions> {
        Ok(SendOptions {
            key: self.read("key")?,
            is_silent: self.read_flag("isSilent")?,
            is_retained: self.read_flag("isRetained")?,
            replaces: self.read::<Option<_>>("replaces")?.unwrap_or_default(),
        })
    }
}

/// Returns the length of a `Uint8Array` or a string without copying it. UTF-8 has up to three bytes for each unit.
pub fn measure_data(value: &JsValue) -> usize {
    let length =
        (value.dyn_ref().map(Uint8Array::length)).or_else(|| value.dyn_ref().map(JsString::length));
    length.unwrap_or(0) as usize
}

/// `as_string` replaces each lone surrogate by U+FFFD, so two idempotency keys could become equal.
fn convert_string(value: JsValue, name: &str) -> Parsed<String> {
    let text = require_type(value.as_string(), name, "a string")?;
    let is_exact = !text.contains('\u{fffd}') || JsString::from(value).is_valid_utf16();
    require_type(
        is_exact.then_some(text),
        name,
        "a string without a lone surrogate",
    )
}

fn require_type<T>(value: Option<T>, name: &str, expected: &str) -> Parsed<T> {
    value.ok_or_else(|| CallError::from_invalid_argument(name, format_args!("expected {expected}")))
}

impl<T: FromJs> FromJs for Option<T> {
    fn from_js(value: JsValue, name: &str) -> Parsed<Self> {
        let is_absent = value.is_undefined() || value.is_null();
        (!is_absent).then(|| T::from_js(value, name)).transpose()
    }
}

impl<T: FromJs> FromJs for Vec<T> {
    fn from_js(value: JsValue, name: &str) -> Parsed<Self> {
        let array: Array = require_type(value.dyn_into().ok(), name, "an array")?;
        array.iter().map(|item| T::from_js(item, name)).collect()
    }
}

/// Implements [`FromJs`] for each type as the expression.
macro_rules! parse_with {
    ($($type:ty),+ => |$value:ident, $name:ident| $expression:expr) => {$(
        impl FromJs for $type {
            fn from_js($value: JsValue, $name: &str) -> Parsed<Self> {
                $expression
            }
        }
    )+};
}

parse_with!(JsValue => |value, _name| Ok(value));
parse_with!(bool => |value, name| require_type(value.as_bool(), name, "a boolean"));
parse_with!(String => |value, name| {
    let is_short = measure_data(&value) <= MAX_TEXT_LENGTH;
    require_type(is_short.then_some(()), name, &format!("a string of at most {MAX_TEXT_LENGTH} characters"))?;
    convert_string(value, name)
});
parse_with!(Arguments => |value, name| {
    require_type(value.is_object().then_some(Self(value)), name, "an object")
});
parse_with!(u64 => |value, name| {
    let number = value.as_f64().filter(|number| *number >= 0.0 && Number::is_safe_integer(&value));
    require_type(number.map(|number| number as u64), name, "an integer of at least 0")
});
parse_with!(usize => |value, name| Ok(u64::from_js(value, name)?.try_into().unwrap_or(usize::MAX)));
parse_with!(Duration => |value, name| {
    let duration = value.as_f64().and_then(|ms| Duration::try_from_secs_f64(ms / 1000.0).ok());
    require_type(duration, name, "a finite number of milliseconds of at least 0")
});
parse_with!(TimeLimit => |value, name| Ok(Self(Duration::from_js(value, name)?.min(MAX_TIME_LIMIT))));
parse_with!(Bytes => |value, name| {
    let data_bytes = measure_data(&value);
    if data_bytes > MAX_BLOB_BYTES {
        return Err(ClientError::from(DeviceError::BlobTooLarge { blob_bytes: data_bytes }).into());
    }
    match value.is_string() {
        true => convert_string(value, name).map(Into::into),
        false => require_type(value.dyn_ref().map(Uint8Array::to_vec), name, "a Uint8Array or a string").map(Into::into),
    }
});
parse_with!(Cursor, DeviceId, LinkCode, RecordId, RelayUrl => |value, name| {
    (String::from_js(value, name)?.parse()).map_err(|cause| CallError::from_invalid_argument(name, cause))
});
parse_with!(BlobId => |value, name| {
    let blob = Arguments::from_js(value, name)?;
    Ok(Self { sender: blob.read("sender")?, seq: blob.read("seq")? })
});
parse_with!(BlobSelector => |value, name| match value.is_object() {
    true => BlobId::from_js(value, name).map(Into::into),
    false => u64::from_js(value, name).map(Into::into),
});
parse_with!(WebPushKeys => |value, name| {
    let keys = Arguments::from_js(value, name)?;
    Ok(Self { p256dh: keys.read("p256dh")?, auth: keys.read("auth")? })
});
parse_with!(PushEndpoint => |value, name| {
    let subscription = Arguments::from_js(value, name)?;
    Ok(Self::WebPush { url: subscription.read("endpoint")?, keys: subscription.read("keys")? })
});
