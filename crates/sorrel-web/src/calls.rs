//! Maps the methods of the package's `Client` to those of the Rust client.

use sorrel_client::{BlobSelector, Client, unpack_blob};
use wasm_bindgen::JsValue;

use crate::arguments::{Arguments, Parsed, TimeLimit};
use crate::error::CallError;
use crate::values::ToJs;

/// Runs `method`, unless it is `sendBatch`. A call that waits fails after the argument `timeLimitMs`, if there is one.
pub async fn run_call(mut client: Client, method: &str, arguments: Arguments) -> Parsed<JsValue> {
    if let Some(TimeLimit(time_limit)) = arguments.read("timeLimitMs")? {
        client = client.with_time_limit(time_limit);
    }
    let read_blob = || arguments.read::<BlobSelector>("blob");
    // It awaits a call of the client, and converts its result.
    macro_rules! call {
        ($name:ident($($argument:expr),*)) => {
            client.$name($($argument),*).await?.to_js()
        };
    }
    Ok(match method {
        "send" => {
            let data: bytes::Bytes = arguments.read("data")?;
            call!(send_with_options(data, arguments.read_send_options()?))
        }
        "sendPacked" => call!(send_packed(
            arguments.read("items")?,
            arguments.read_send_options()?
        )),
        "unpackBlob" => unpack_blob(arguments.read("data")?)
            .map_err(|cause| CallError::from_invalid_argument("data", cause))?
            .to_js(),
        "getBlobState" => call!(get_blob_state(read_blob()?)),
        "waitUntilSent" => call!(wait_until_sent(read_blob()?)),
        "waitUntilDelivered" => call!(wait_until_delivered(read_blob()?)),
        "deleteBlobs" => call!(delete_blobs(&arguments.read::<Vec<_>>("ids")?)),
        "waitUntilDeleted" => call!(wait_until_deleted()),
        "readInbox" => call!(read_inbox(
            arguments.read("after")?,
            arguments.read("limit")?
        )),
        "readOwnBlobs" => call!(read_own_blobs(
            arguments.read("after")?,
            arguments.read("limit")?
        )),
        "prune" => call!(prune(arguments.read("through")?)),
        "getStatus" => call!(get_status()),
        "getDeviceName" => call!(get_device_name(arguments.read("deviceId")?)),
        "waitUntilAdded" => call!(wait_until_added()),
        "addDevice" => match arguments.read_flag("isRestricted")? {
            false => call!(add_device(arguments.read("linkCode")?)),
            true => call!(add_restricted_device(arguments.read("linkCode")?)),
        },
        "removeDevice" => match arguments.read_flag("isForced")? {
            false => call!(remove_device(arguments.read("deviceId")?)),
            true => call!(force_remove_device(arguments.read("deviceId")?)),
        },
        "leaveGroup" => match arguments.read_flag("isForced")? {
            false => call!(leave_group()),
            true => call!(force_leave_group()),
        },
        "waitUntilSafeToWipe" => call!(wait_until_safe_to_wipe(arguments.read("successor")?)),
        "takeRejectedChanges" => call!(take_rejected_changes()),
        "syncOnce" => call!(sync_once(arguments.read::<TimeLimit>("timeLimitMs")?.0)),
        "flush" => call!(flush()),
        "setOnline" => call!(set_online(arguments.read("isOnline")?)),
        "setForeground" => call!(set_foreground(arguments.read("isForeground")?)),
        "setRelayUrl" => call!(set_relay_url(arguments.read("relayUrl")?)),
        "refillCredits" => call!(refill_credits()),
        "setPushEndpoint" => call!(set_push_endpoint(arguments.read("subscription")?)),
        "waitUntilPushUpdated" => call!(wait_until_push_updated()),
        // A tab of a newer release can call an older leader.
        _ => {
            return Err(CallError::from_invalid_argument(
                "method",
                format_args!("{method} is unknown"),
            ));
        }
    })
}
