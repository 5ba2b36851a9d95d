//! Starts calls in their order, and bounds the blobs that they copy into the module's memory, which never shrinks.

use bytes::Bytes;
use sorrel_client::{Client, ClientError, MAX_BLOB_BYTES, SendOptions, validate_send};
use tokio::sync::{Mutex, Semaphore};
use wasm_bindgen::JsValue;

use crate::arguments::{Arguments, Parsed, measure_data};
use crate::calls::run_call;
use crate::values::ToJs;

/// The client commits one half while the other waits.
const MAX_COPIED_BYTES: usize = 2 * MAX_BLOB_BYTES;

/// Covers the options, the reply and the receipt of a blob.
const BLOB_OVERHEAD_BYTES: usize = 1024;

pub struct Admission {
    /// It is fair. A call releases it in the poll in which it enters the client's own order.
    call_order: Mutex<()>,
    copied_bytes: Semaphore,
}

impl Default for Admission {
    fn default() -> Self {
        Self {
            call_order: Mutex::new(()),
            copied_bytes: Semaphore::new(MAX_COPIED_BYTES),
        }
    }
}

impl Admission {
    /// Runs `method` once every earlier call has started, and its blobs fit.
    pub async fn run_call(
        &self,
        client: Client,
        method: &str,
        arguments: Arguments,
    ) -> Parsed<JsValue> {
        let turn = self.call_order.lock().await;
        let data_bytes = match method {
            "send" => measure_blob(&arguments)?,
            "sendPacked" => {
                let items: Vec<JsValue> = arguments.read("items")?;
                items
                    .iter()
                    .map(measure_data)
                    .fold(BLOB_OVERHEAD_BYTES, usize::saturating_add)
            }
            "sendBatch" => {
                return self
                    .send_batch(&client, arguments.read("blobs")?, turn)
                    .await;
            }
            _ => 0,
        };
        let _permit = self.reserve_bytes(data_bytes).await;
        drop(turn);
        run_call(client, method, arguments).await
    }

    pub async fn wait_for_earlier_calls(&self) {
        drop(self.call_order.lock().await);
    }

    /// Copies a large batch in portions, and keeps `turn` until the last has started.
    async fn send_batch(
        &self,
        client: &Client,
        blobs: Vec<Arguments>,
        turn: impl Sized,
    ) -> Parsed<JsValue> {
        let (mut portions, mut turn) = (vec![(0, Vec::new())], Some(turn));
        for blob in &blobs {
            let blob_bytes = measure_blob(blob)?;
            match portions.last_mut() {
                Some((portion_bytes, portion))
                    if *portion_bytes + blob_bytes <= MAX_COPIED_BYTES =>
                {
                    *portion_bytes += blob_bytes;
                    portion.push(blob);
                }
                _ => portions.push((blob_bytes, vec![blob])),
            }
        }
        // No repetition can send an invalid blob, so it must not leave half of the batch sent.
        for blob in portions.iter().skip(1).flat_map(|(_, portion)| portion) {
            let (options, data) = read_blob(blob)?;
            validate_send(options.key.as_deref(), &data).map_err(ClientError::from)?;
        }
        let mut receipts = Vec::with_capacity(blobs.len());
        for (index, (portion_bytes, portion)) in portions.iter().enumerate() {
            let _permit = self.reserve_bytes(*portion_bytes).await;
            let blobs = portion
                .iter()
                .copied()
                .map(read_blob)
                .collect::<Parsed<_>>()?;
            turn.take_if(|_| index + 1 == portions.len());
            receipts.extend(client.send_batch_with_options(blobs).await?);
        }
        Ok(receipts.to_js())
    }

    async fn reserve_bytes(&self, byte_count: usize) -> impl Sized {
        (self.copied_bytes)
            .acquire_many(byte_count.min(MAX_COPIED_BYTES) as u32)
            .await
    }
}

fn measure_blob(blob: &Arguments) -> Parsed<usize> {
    Ok(measure_data(&blob.read("data")?).min(MAX_BLOB_BYTES) + BLOB_OVERHEAD_BYTES)
}

fn read_blob(blob: &Arguments) -> Parsed<(SendOptions, Bytes)> {
    Ok((blob.read_send_options()?, blob.read("data")?))
}
