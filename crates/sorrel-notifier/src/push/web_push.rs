//! Web Push (RFC 8030), with encryption (RFC 8291) and VAPID (RFC 8292). UnifiedPush is the same.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Mutex;

use data_encoding::BASE64URL_NOPAD;
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use reqwest::header::{AUTHORIZATION, CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_TYPE};
use reqwest::{Client, RequestBuilder, StatusCode, Url};
use serde_json::json;
use sorrel_wire::notifier::{PushRejection, WebPushKeys};
use web_push_native::p256::PublicKey;

use super::http::{Response, build_client, send_request};
use super::origins::{AllowedOrigin, parse_http_url};
use super::{
    Attempt, COLLAPSE_KEY, PushService, TIME_TO_LIVE_S, derive_endpoint_key, get_unix_time_s,
};
use crate::config::WebPushConfig;
use crate::error::NotifierError;
use crate::scheduler::{EndpointKey, PushResult};
use crate::secrets::VapidKey;

/// UnifiedPush does not allow an empty message.
const MESSAGE: &[u8] = b"wake";

/// RFC 8291 requires a record size above the length of the record, which is what the library writes.
/// The field follows the salt, and is not authenticated.
const RECORD_SIZE: u32 = 4096;
const RECORD_SIZE_OFFSET: usize = 16;

/// A token is used for one such period, and expires at the end of the next. RFC 8292 allows 24 hours.
const TOKEN_PERIOD_S: u64 = 6 * 3600;

/// An origin with a wildcard has any number of hosts.
const MAX_CACHED_TOKENS: usize = 1024;

pub(crate) struct WebPush {
    client: Client,
    config: WebPushConfig,
    /// The VAPID keys with their public keys, the current one first.
    signing_keys: Vec<(EncodingKey, String)>,
    /// The `Authorization` header, by origin, period and key index.
    authorizations: Mutex<HashMap<(String, u64, usize), String>>,
}

pub(crate) struct Subscription {
    url: Url,
    keys: Option<(PublicKey, [u8; 16])>,
}

impl WebPush {
    pub fn new(
        config: &WebPushConfig,
        vapid_keys: &[VapidKey],
        ca_file: Option<&Path>,
    ) -> Result<Self, NotifierError> {
        let destinations = config.allowed_origins.iter().map(AllowedOrigin::get_url);
        Ok(Self {
            client: build_client(Client::builder(), destinations, ca_file)?,
            config: config.clone(),
            signing_keys: (vapid_keys.iter())
                .map(|key| (EncodingKey::from_ec_der(&key.pkcs8), key.public_key.clone()))
                .collect(),
            authorizations: Mutex::default(),
        })
    }

    fn build_request(
        &self,
        Subscription { url, keys }: &Subscription,
        key_index: usize,
    ) -> RequestBuilder {
        let request = (self.client.post(url.clone()))
            .header(AUTHORIZATION, self.get_authorization(url, key_index))
            .header("TTL", TIME_TO_LIVE_S)
            .header("Urgency", "high")
            .header("Topic", COLLAPSE_KEY);
        match keys {
            Some((public_key, secret)) => request
                .header(CONTENT_ENCODING, "aes128gcm")
                .header(CONTENT_TYPE, "application/octet-stream")
                .body(encrypt_message(public_key, secret)),
            None => request.header(CONTENT_LENGTH, 0),
        }
    }

    fn get_authorization(&self, url: &Url, key_index: usize) -> String {
        let (signing_key, public_key) = &self.signing_keys[key_index];
        let mut cache = self.authorizations.lock().expect("signing does not panic");
        if cache.len() >= MAX_CACHED_TOKENS {
            cache.clear();
        }
        let key = (
            url.origin().ascii_serialization(),
            get_unix_time_s() / TOKEN_PERIOD_S,
            key_index,
        );
        let authorization = cache.entry(key).or_insert_with_key(|(origin, period, _)| {
            let mut claims = json!({"aud": origin, "exp": (period + 2) * TOKEN_PERIOD_S});
            if let Some(contact) = &self.config.contact {
                claims["sub"] = contact.as_str().into();
            }
            let token = jsonwebtoken::encode(&Header::new(Algorithm::ES256), &claims, signing_key);
            let token = token.expect("the key was checked when it was loaded");
            format!("vapid t={token}, k={public_key}")
        });
        authorization.clone()
    }
}

impl PushService for WebPush {
    const NAME: &'static str = "web_push";
    type Address = (String, Option<WebPushKeys>);
    type Target = Subscription;

    fn parse_target(
        &self,
        (url, keys): Self::Address,
    ) -> Result<(EndpointKey, Subscription), PushRejection> {
        let url = parse_http_url(&url).ok_or(PushRejection::InvalidEndpoint)?;
        let mut origins = self.config.allowed_origins.iter();
        if !origins.any(|origin| origin.matches(&url)) {
            return Err(PushRejection::NotAllowed);
        }
        let keys = keys.map(|keys| decode_keys(&keys).ok_or(PushRejection::InvalidEndpoint));
        let (key, keys) = (derive_endpoint_key(url.as_str()), keys.transpose()?);
        Ok((key, Subscription { url, keys }))
    }

    async fn send_push(&self, subscription: &Subscription) -> Attempt {
        let mut result = send_request(self.build_request(subscription, 0)).await;
        // A subscription accepts only the key that it was made with (RFC 8292, section 4.2). Apple's
        // service answers another with 400.
        let is_refused = |response: &Response| matches!(response.status.as_u16(), 400 | 401 | 403);
        if self.signing_keys.len() > 1 && result.as_ref().is_ok_and(is_refused) {
            result = send_request(self.build_request(subscription, 1)).await;
        }
        match result {
            Ok(response) => {
                let result = match response.status {
                    StatusCode::GONE => Some(PushResult::Gone),
                    StatusCode::NOT_FOUND => Some(PushResult::NotFound),
                    _ => None,
                };
                // Apple's service has `reason` and Mozilla's `errno`. Other fields may quote the endpoint.
                let body = &response.body;
                let reason = (body["reason"].as_str().map(str::to_owned))
                    .or(body["errno"].as_u64().map(|number| number.to_string()));
                response.classify(result, &reason.unwrap_or_default())
            }
            Err(attempt) => attempt,
        }
    }
}

/// Accepts base64 with either alphabet, and with or without padding: platforms differ.
fn decode_keys(keys: &WebPushKeys) -> Option<(PublicKey, [u8; 16])> {
    let decode_text = |text: &str| {
        let text = text
            .trim()
            .trim_end_matches('=')
            .replace('+', "-")
            .replace('/', "_");
        BASE64URL_NOPAD.decode(text.as_bytes()).ok()
    };
    let public_key = PublicKey::from_sec1_bytes(&decode_text(&keys.p256dh)?).ok()?;
    Some((public_key, decode_text(&keys.auth)?.try_into().ok()?))
}

fn encrypt_message(public_key: &PublicKey, secret: &[u8; 16]) -> Vec<u8> {
    let mut body = web_push_native::encrypt(MESSAGE.to_vec(), public_key, secret)
        .expect("the message fits one record");
    body[RECORD_SIZE_OFFSET..][..size_of::<u32>()].copy_from_slice(&RECORD_SIZE.to_be_bytes());
    body
}
