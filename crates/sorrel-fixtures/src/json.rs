//! Comparisons with stored JSON, to which a later release may add keys.

use std::mem::discriminant;

use serde_json::Value;

use crate::Fixtures;

impl Fixtures {
    /// Asserts that `value` has every key of the stored file `name`, with the same JSON type. It may
    /// have more.
    #[track_caller]
    pub fn assert_json_keys(&self, name: &str, value: &Value) {
        let bytes = self.read_file(name, || format!("{value}\n").into());
        let stored = serde_json::from_slice(&bytes).unwrap();
        let has_same_type = |first: &Value, second: &Value| {
            first.is_null() || second.is_null() || discriminant(first) == discriminant(second)
        };
        compare_values(Some(value), &stored, name, has_same_type);
    }
}

/// Asserts that `value` has every key of `stored`, with the same value. It may have more.
#[track_caller]
pub fn assert_json_includes(value: &Value, stored: &Value) {
    compare_values(Some(value), stored, "", Value::eq);
}

#[track_caller]
fn compare_values(
    value: Option<&Value>,
    stored: &Value,
    path: &str,
    is_match: fn(&Value, &Value) -> bool,
) {
    match (value, stored) {
        (Some(Value::Object(object)), Value::Object(stored)) => {
            for (key, stored) in stored {
                compare_values(object.get(key), stored, &format!("{path}/{key}"), is_match);
            }
        }
        (Some(Value::Array(array)), Value::Array(stored)) => {
            for (index, stored) in stored.iter().enumerate() {
                compare_values(
                    array.get(index),
                    stored,
                    &format!("{path}/{index}"),
                    is_match,
                );
            }
        }
        _ => assert!(
            value.is_some_and(|value| is_match(value, stored)),
            "{path} is {value:?}, but the fixture has {stored}; see docs/formats.md"
        ),
    }
}
