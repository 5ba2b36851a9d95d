//! The callback through which the app supplies credit tokens.

use std::sync::{Arc, Weak};

use crate::callback_gate::acquire_callback_permit;

/// The app's way to its credit issuer.
#[uniffi::export(with_foreign)]
pub trait CreditSource: Send + Sync {
    /// Sends `request` to the app's backend, and returns what `sorrel issuer sign` has written there.
    /// It runs on a background thread and may block. After an error or an empty response, the client
    /// calls it again with backoff.
    fn fetch_tokens(&self, request: Vec<u8>) -> Result<Vec<u8>, CreditSourceError>;
}

/// What a [`CreditSource`] throws. Any other exception counts as this one.
#[derive(Debug, thiserror::Error, uniffi::Error)]
pub enum CreditSourceError {
    #[error("{detail}")]
    Failed { detail: String },
}

impl From<uniffi::UnexpectedUniFFICallbackError> for CreditSourceError {
    fn from(error: uniffi::UnexpectedUniFFICallbackError) -> Self {
        Self::Failed {
            detail: error.reason,
        }
    }
}

/// The exported client keeps `source` alive. If the device's thread dropped it, that thread could
/// call into an interpreter that is exiting.
pub fn convert_source(source: &Arc<dyn CreditSource>) -> sorrel_client::CreditSource {
    let source = Arc::downgrade(source);
    sorrel_client::CreditSource::new(move |request| {
        let source = Weak::clone(&source);
        let fetch_tokens = move || {
            let _permit = acquire_callback_permit()?;
            Some(source.upgrade()?.fetch_tokens(request))
        };
        async move {
            let result = tokio::task::spawn_blocking(fetch_tokens).await?;
            Ok(result.ok_or("the client is closed")??)
        }
    })
}
