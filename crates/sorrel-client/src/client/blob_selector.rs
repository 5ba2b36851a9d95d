//! Which own blob a call means.

use std::collections::BTreeMap;

use sorrel_sync::{BlobId, DeviceId, SendReceipt};
use tokio::sync::oneshot;

use super::Client;
use crate::ClientError;
use crate::worker::{Call, Worker};

/// Names an own blob. A `&SendReceipt` and a [`BlobId`] convert to an exact one, and a `u64` to one
/// without a sender.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BlobSelector {
    /// The ID that this device had when the blob was queued. A restored device has several, each of which
    /// counts from 1. `None` stands for that of this client's latest receipt with `seq`, and without such
    /// a receipt for the newest ID that has a blob `seq`.
    pub sender: Option<DeviceId>,
    /// The blob's sequence number.
    pub seq: u64,
}

/// The senders of a client's latest receipts, by `seq`, where they are not the current ID.
#[derive(Default)]
pub(crate) struct ReceiptSenders(BTreeMap<u64, DeviceId>);

impl From<u64> for BlobSelector {
    fn from(seq: u64) -> Self {
        Self { sender: None, seq }
    }
}

impl From<BlobId> for BlobSelector {
    fn from(BlobId { sender, seq }: BlobId) -> Self {
        let sender = Some(sender);
        Self { sender, seq }
    }
}

impl From<&SendReceipt> for BlobSelector {
    fn from(&SendReceipt { sender, seq, .. }: &SendReceipt) -> Self {
        BlobId { sender, seq }.into()
    }
}

impl ReceiptSenders {
    pub(crate) fn record_receipt(&mut self, receipt: &SendReceipt, current_id: DeviceId) {
        match receipt.sender == current_id {
            true => self.0.remove(&receipt.seq),
            false => self.0.insert(receipt.seq, receipt.sender),
        };
    }
}

impl Client {
    /// Returns the own blob that `selector` names, if it exists.
    pub(super) async fn find_own_blob(
        &self,
        BlobSelector { sender, seq }: BlobSelector,
    ) -> Result<Option<BlobId>, ClientError> {
        let (reply, receiver) = oneshot::channel();
        let find = move |worker: &mut Worker| {
            let sender = sender.or(worker.receipt_senders.0.get(&seq).copied());
            let result = worker.read_device(|device| match sender {
                Some(sender) => {
                    let id = BlobId { sender, seq };
                    Ok(device.get_blob_state(id)?.map(|_| id))
                }
                None => Ok(device.find_own_blob(seq)?),
            });
            drop(reply.send(result));
        };
        self.submit_call(Call::Read(Box::new(find))).await?;
        receiver.await.unwrap_or(Err(ClientError::Closed))
    }
}
