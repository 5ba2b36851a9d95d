//! The one error type of the bindings.

use std::fmt::Display;

pub use sorrel_client::ErrorKind;
use sorrel_client::{ClientError, EventStreamError};

/// Why a call failed. The variant says whether to retry, and `kind` names the cause.
// The text is not called `message`, which would conflict with Kotlin's `Throwable.message`.
#[derive(Debug, thiserror::Error, uniffi::Error)]
pub enum SorrelError {
    /// The same call can succeed later.
    #[error("{detail}")]
    Retryable { kind: ErrorKind, detail: String },
    /// The same call will fail again.
    #[error("{detail}")]
    Permanent { kind: ErrorKind, detail: String },
}

sorrel_client::define_error_kind!(uniffi::remote(Enum));

impl SorrelError {
    pub fn from_invalid_argument(parameter: &str, cause: impl Display) -> Self {
        Self::Permanent {
            kind: ErrorKind::InvalidArgument,
            detail: format!("{parameter} is invalid: {cause}"),
        }
    }
}

impl From<ClientError> for SorrelError {
    fn from(error: ClientError) -> Self {
        let (kind, detail) = (error.get_kind(), error.to_string());
        if error.is_retryable() {
            Self::Retryable { kind, detail }
        } else {
            Self::Permanent { kind, detail }
        }
    }
}

impl From<EventStreamError> for SorrelError {
    fn from(error: EventStreamError) -> Self {
        let kind = match error {
            EventStreamError::Overflowed => ErrorKind::Overflowed,
            EventStreamError::Closed => ErrorKind::Closed,
        };
        let detail = error.to_string();
        Self::Permanent { kind, detail }
    }
}
