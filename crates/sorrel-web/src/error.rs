//! The object with which every call rejects.

use std::fmt::Display;

use sorrel_client::{ClientError, ErrorKind, EventStreamError};
use wasm_bindgen::JsValue;

use crate::values::{ToJs, build_object};

/// The page turns it into a `SorrelError`.
pub struct CallError {
    kind: ErrorKind,
    message: String,
    is_retryable: bool,
}

impl CallError {
    pub fn from_invalid_argument(parameter: &str, cause: impl Display) -> Self {
        Self {
            kind: ErrorKind::InvalidArgument,
            message: format!("{parameter} is invalid: {cause}"),
            is_retryable: false,
        }
    }
}

impl From<ClientError> for CallError {
    fn from(error: ClientError) -> Self {
        Self {
            kind: error.get_kind(),
            message: error.to_string(),
            is_retryable: error.is_retryable(),
        }
    }
}

impl From<EventStreamError> for CallError {
    fn from(error: EventStreamError) -> Self {
        Self {
            kind: match error {
                EventStreamError::Overflowed => ErrorKind::Overflowed,
                EventStreamError::Closed => ErrorKind::Closed,
            },
            message: error.to_string(),
            is_retryable: false,
        }
    }
}

impl ToJs for CallError {
    fn to_js(&self) -> JsValue {
        build_object(&[
            ("kind", &self.kind),
            ("message", &self.message),
            ("is_retryable", &self.is_retryable),
        ])
    }
}

impl From<CallError> for JsValue {
    fn from(error: CallError) -> Self {
        error.to_js()
    }
}
