//! The options with which a device is created and opened.

use bytes::Bytes;
use js_sys::{Function, Promise};
use sorrel_client::{ClientOptions, CreditSource, DEFAULT_RELEASE_AFTER, DeviceConfig, StorageKey};
use tokio::sync::{mpsc, oneshot};
use wasm_bindgen::JsValue;
use wasm_bindgen_futures::{JsFuture, spawn_local};

use crate::arguments::{Arguments, FromJs, Parsed};
use crate::error::CallError;
use crate::values::ToJs;

pub fn read_config(arguments: &Arguments) -> Parsed<DeviceConfig> {
    let release_after: Option<_> = arguments.read("releaseAfterMs")?;
    Ok(DeviceConfig {
        name: arguments.read("name")?,
        release_after: release_after.unwrap_or(DEFAULT_RELEASE_AFTER),
    })
}

/// The device starts offline, so that a subscriber misses no event.
pub fn read_options(arguments: &Arguments, fetch_tokens: Function) -> Parsed<ClientOptions> {
    let key: Bytes = arguments.read("storageKey")?;
    let key = (*key).try_into().map_err(|_| {
        let cause = format_args!("key_bytes={}, expected 32", key.len());
        CallError::from_invalid_argument("storageKey", cause)
    })?;
    let mut options = ClientOptions {
        is_online: false,
        channel_lifetime: arguments.read("channelLifetimeMs")?,
        credit_source: Some(build_credit_source(fetch_tokens)),
        ..ClientOptions::default()
    };
    options.storage.key = Some(StorageKey::new(key));
    options.storage.max_database_bytes = arguments.read("maxDatabaseBytes")?;
    Ok(options)
}

/// A source must be `Send`, and a promise is not, so a local task makes the calls.
fn build_credit_source(fetch_tokens: Function) -> CreditSource {
    let (sender, mut requests) = mpsc::unbounded_channel::<(Bytes, oneshot::Sender<_>)>();
    spawn_local(async move {
        while let Some((request, reply)) = requests.recv().await {
            let call = call_credit_source(fetch_tokens.clone(), request);
            spawn_local(async { drop(reply.send(call.await)) });
        }
    });
    CreditSource::new(move |request| {
        let (reply, response) = oneshot::channel();
        let _ = sender.send((request.into(), reply));
        async { Ok(response.await??) }
    })
}

/// The worker rejects with the text of the app's exception.
async fn call_credit_source(fetch_tokens: Function, request: Bytes) -> Result<Vec<u8>, String> {
    let describe = |reason: JsValue| reason.as_string().unwrap_or_default();
    let promise = (fetch_tokens.call1(&JsValue::NULL, &request.to_js())).map_err(describe)?;
    let response = JsFuture::from(Promise::from(promise)).await;
    let response = Bytes::from_js(response.map_err(describe)?, "response");
    Ok(response.map_err(|_| "expected a Uint8Array")?.into())
}
