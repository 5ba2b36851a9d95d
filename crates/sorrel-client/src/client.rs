//! The API that an app uses.

mod archives;
mod blob_selector;
mod deleting;
mod membership;
mod pruning;
mod push;
mod startup;
mod syncing;
mod waiting;

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use sorrel_net::RelayUrl;
use sorrel_sync::{
    BlobId, BlobState, Cursor, Device, DeviceError, DeviceId, InboxEntry, LinkCode, MAX_BLOB_BYTES,
    OwnBlob, SendOptions, SendReceipt, Status, validate_send,
};
use tokio::sync::{mpsc, oneshot, watch};

pub use self::archives::{Archive, SegmentReader, generate_recovery_key};
#[cfg(not(target_family = "wasm"))]
pub use self::archives::{CURSOR_EXTENSION, read_archive_cursors};
pub use self::blob_selector::BlobSelector;
pub(crate) use self::blob_selector::ReceiptSenders;
pub use self::startup::ClientOptions;
pub use self::syncing::SyncOutcome;
use crate::events::Subscriber;
use crate::worker::{BatchError, Call, Control, SendReply, Worker, Write, WritePart, WriteQueue};
use crate::{ClientError, EventStream, Progress, SqliteStorage};

pub(crate) type SqliteDevice = Device<SqliteStorage>;

type CallResult<T> = Result<T, ClientError>;

/// A handle to one open device. Clones share it, and it closes when the last one is dropped.
///
/// A result is returned only after it is durable. Concurrent calls share one commit, and sends and
/// deletions take effect in the order in which their futures were first polled. Every call
/// works offline except those that wait or change the group, which need a Tokio runtime. A call whose future is dropped may still take effect.
#[derive(Clone)]
pub struct Client {
    link_code: Option<Arc<LinkCode>>,
    calls: mpsc::Sender<Call>,
    controls: mpsc::Sender<Control>,
    writes: Arc<WriteQueue>,
    connection_leases: watch::Sender<usize>,
    progress: watch::Receiver<Progress>,
    /// Never changes. The worker's thread drops the sender after it has closed the database.
    termination: watch::Receiver<()>,
    /// Limits each call of this handle that waits.
    time_limit: Option<Duration>,
}

impl Client {
    /// Returns this device's ID. It changes with [`Event::Restored`](crate::Event::Restored).
    pub fn get_device_id(&self) -> DeviceId {
        self.progress.borrow().device_id
    }

    /// Returns the IDs that this device has had before its restores, oldest first. The roster lists a new ID,
    /// with its previous one, only some round trips after the device has taken it.
    pub async fn list_earlier_ids(&self) -> Result<Vec<DeviceId>, ClientError> {
        self.read_device(|device| Ok(device.list_earlier_ids()?))
            .await
    }

    /// Returns the code with which a member adds this device, until it is in a group. It is a secret.
    pub fn get_link_code(&self) -> Option<LinkCode> {
        let is_added = self.progress.borrow().is_added;
        self.link_code.as_deref().filter(|_| !is_added).cloned()
    }

    /// Returns the name of a current or former member.
    pub async fn get_device_name(
        &self,
        device_id: DeviceId,
    ) -> Result<Option<String>, ClientError> {
        self.read_device(move |device| Ok(device.get_device_name(device_id)?))
            .await
    }

    /// Commits a blob to the outbox, from which it is retried until every member has it.
    ///
    /// If `key` was used before, nothing is sent and the receipt describes the earlier blob. So an
    /// app that crashed around this call repeats it safely.
    pub async fn send(
        &self,
        key: Option<&str>,
        data: impl Into<Bytes>,
    ) -> Result<SendReceipt, ClientError> {
        self.start_send(key, data).await?.await
    }

    /// Like [`Self::send`], but returns before the commit, so that many blobs share one fsync.
    /// Blobs take their sequence numbers in the order of these calls. It waits while 1,024 calls or
    /// 16 MiB are uncommitted. One may fail while later ones succeed, unlike in [`Self::send_batch`].
    pub async fn start_send(
        &self,
        key: Option<&str>,
        data: impl Into<Bytes>,
    ) -> Result<PendingSend, ClientError> {
        (self.start_send_with_options(data, SendOptions::from_key(key))).await
    }

    /// Like [`Self::send`], with further `options`.
    pub async fn send_with_options(
        &self,
        data: impl Into<Bytes>,
        options: SendOptions,
    ) -> Result<SendReceipt, ClientError> {
        self.start_send_with_options(data, options).await?.await
    }

    /// Like [`Self::start_send`], with further `options`.
    pub async fn start_send_with_options(
        &self,
        data: impl Into<Bytes>,
        options: SendOptions,
    ) -> Result<PendingSend, ClientError> {
        let data = data.into();
        // The worker reports an invalid key, in the order of the calls.
        validate_send(None, &data)?;
        let (part, pending_send) = build_send(options, data, None);
        self.writes.submit_write([part]).await?;
        Ok(pending_send)
    }

    /// Sends `blobs`, each with its key, in order and with shared commits. It is not atomic, but no
    /// blob after a failed one is sent. So after an error, repeat it with the same keys.
    pub async fn send_batch(
        &self,
        blobs: Vec<(Option<String>, Bytes)>,
    ) -> Result<Vec<SendReceipt>, ClientError> {
        let add_options =
            |(key, data): (Option<String>, _)| (SendOptions::from_key(key.as_deref()), data);
        (self.send_batch_with_options(blobs.into_iter().map(add_options).collect())).await
    }

    /// Like [`Self::send_batch`], with options for each blob.
    pub async fn send_batch_with_options(
        &self,
        blobs: Vec<(SendOptions, Bytes)>,
    ) -> Result<Vec<SendReceipt>, ClientError> {
        // No repetition can send an invalid blob, so it must not leave half of the batch sent.
        for (options, data) in &blobs {
            validate_send(options.key.as_deref(), data)?;
        }
        let batch_error = BatchError::default();
        let (parts, pending_sends): (Vec<_>, Vec<_>) = (blobs.into_iter())
            .map(|(options, data)| build_send(options, data, Some(Arc::clone(&batch_error))))
            .unzip();
        self.writes.submit_write(parts).await?;
        let mut receipts = Vec::with_capacity(pending_sends.len());
        for pending_send in pending_sends {
            receipts.push(pending_send.await?);
        }
        Ok(receipts)
    }

    /// Commits all `items` or none, in blobs of up to 24,000 bytes, and returns the receipts of those. A
    /// recipient reads each with [`unpack_blob`](crate::unpack_blob). The blobs may total 16 MiB.
    ///
    /// If an earlier `send_packed` has used the key, nothing is sent and the receipts describe its blobs.
    pub async fn send_packed(
        &self,
        items: Vec<Bytes>,
        options: SendOptions,
    ) -> Result<Vec<SendReceipt>, ClientError> {
        let blob_bytes = items.iter().map(Bytes::len).fold(0, usize::saturating_add);
        if blob_bytes > MAX_BLOB_BYTES {
            return Err(DeviceError::BlobTooLarge { blob_bytes }.into());
        }
        self.submit_operation(blob_bytes, Result::and, move |worker| {
            let (receipts, device_id) = worker.run_on_device(|device| {
                Ok((
                    device.send_packed(&items, &options)?,
                    device.get_device_id(),
                ))
            })?;
            for receipt in &receipts {
                worker.receipt_senders.record_receipt(receipt, device_id);
            }
            Ok(receipts)
        })
        .await
    }

    /// Returns the state of this device's `blob`, if it exists.
    pub async fn get_blob_state(
        &self,
        blob: impl Into<BlobSelector>,
    ) -> Result<Option<BlobState>, ClientError> {
        let Some(id) = self.find_own_blob(blob.into()).await? else {
            return Ok(None);
        };
        self.read_device(move |device| Ok(device.get_blob_state(id)?))
            .await
    }

    /// Returns up to `limit` inbox entries after `after`, fewer once they total about 4 MiB. An
    /// empty result is the end.
    ///
    /// Store the last entry's cursor in the transaction that applies the entries, and the app sees
    /// each blob exactly once.
    pub async fn read_inbox(
        &self,
        after: Option<Cursor>,
        limit: usize,
    ) -> Result<Vec<InboxEntry>, ClientError> {
        self.read_device(move |device| Ok(device.read_inbox(after, limit)?))
            .await
    }

    /// Returns about `limit` of the blobs that were sent from this directory after `after`, fewer
    /// once they total about 4 MiB. An empty result is the end. The inbox omits these blobs.
    pub async fn read_own_blobs(
        &self,
        after: Option<BlobId>,
        limit: usize,
    ) -> Result<Vec<OwnBlob>, ClientError> {
        self.read_device(move |device| Ok(device.read_own_blobs(after, limit)?))
            .await
    }

    /// Returns the members, the outbox by state and recipient, and the number of missing blobs.
    pub async fn get_status(&self) -> Result<Status, ClientError> {
        self.read_device(|device| Ok(device.get_status()?)).await
    }

    /// Returns a stream of the events from now on, which holds up to `capacity` unread ones. Those
    /// of one commit count as at most a sixteenth of that. To miss none,
    /// open the client offline, subscribe, and then call [`Self::set_online`].
    pub async fn subscribe_events(&self, capacity: usize) -> Result<EventStream, ClientError> {
        let (subscriber, stream) = Subscriber::new(capacity);
        self.configure_worker(|worker| {
            worker.add_subscriber(subscriber);
            stream
        })
        .await
    }

    /// Returns a channel that holds the latest progress.
    pub fn watch_progress(&self) -> watch::Receiver<Progress> {
        self.progress.clone()
    }

    /// Keeps a connection to the relay, or drops it.
    pub async fn set_online(&self, is_online: bool) -> Result<(), ClientError> {
        self.configure_worker(move |worker| worker.set_online(is_online))
            .await
    }

    /// Says whether the user sees the app. If so, an idle client leaves a silent gateway within 30 s instead
    /// of four minutes, for a ping every 20 s. A client that waits for an answer leaves it within seconds anyway.
    pub async fn set_foreground(&self, is_foreground: bool) -> Result<(), ClientError> {
        self.configure_worker(move |worker| worker.set_foreground(is_foreground))
            .await
    }

    /// Calls the credit source again without its backoff, for example after the user's allowance has
    /// grown. Refused blobs follow as soon as it gives a token.
    pub async fn refill_credits(&self) -> Result<(), ClientError> {
        self.configure_worker(Worker::skip_credit_backoff).await
    }

    /// Replaces the gateway addresses, trust anchor and access token for later connections, in
    /// every process that has the directory open. The relay must be the same.
    pub async fn set_relay_url(&self, relay_url: RelayUrl) -> Result<(), ClientError> {
        self.call_worker(move |worker| worker.set_relay_url(&relay_url))
            .await
    }

    /// Ends the current transaction, disconnects, and returns with no lock held that could block
    /// another process. Call it before the operating system suspends this one.
    ///
    /// It overtakes queued calls and never waits for another process. It waits up to
    /// a second for the relay if wake-ups depend on that. Those calls and later ones wait
    /// for [`Self::resume`], so first await the sends that must survive a kill.
    pub async fn suspend(&self) {
        let (reply, receiver) = oneshot::channel();
        let _ = self.controls.send(Control::Suspend { reply }).await;
        let _ = receiver.await;
    }

    /// Continues after [`Self::suspend`], and reconnects if the client is online.
    pub async fn resume(&self) {
        let _ = self.controls.send(Control::Resume).await;
    }

    /// Commits the calls made so far, disconnects and releases the directory, for every clone.
    /// Due wake-ups get a second, or up to 10 s on a slow link.
    /// An open call of the credit source first gets up to 10 s from its start, to keep its tokens.
    pub async fn close(&self) {
        self.resume().await;
        // The worker has the timer, so that this call needs no Tokio runtime.
        let is_finished = |progress: &Progress| {
            !progress.has_recent_credit_call || progress.storage_error.is_some()
        };
        let _ = self.wait_for_progress(is_finished).await;
        let close = WritePart {
            data_bytes: 0,
            build_call: Box::new(|_| Call::Close),
        };
        let _ = self.writes.submit_write([close]).await;
        let _ = self.termination.clone().changed().await;
    }

    /// Reads committed state. It needs neither the write lock nor disk space.
    async fn read_device<T: Send + 'static>(
        &self,
        read: impl FnOnce(&mut SqliteDevice) -> Result<T, ClientError> + Send + 'static,
    ) -> Result<T, ClientError> {
        let (reply, receiver) = oneshot::channel();
        let read = |worker: &mut Worker| drop(reply.send(worker.read_device(read)));
        self.submit_call(Call::Read(Box::new(read))).await?;
        receiver.await.unwrap_or(Err(ClientError::Closed))
    }

    async fn call_device<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut SqliteDevice) -> Result<T, DeviceError> + Send + 'static,
    ) -> Result<T, ClientError> {
        self.call_worker(|worker| worker.run_on_device(operation))
            .await
    }

    /// Runs `operation` on the worker's thread, and returns its result after the next commit.
    async fn call_worker<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut Worker) -> Result<T, ClientError> + Send + 'static,
    ) -> Result<T, ClientError> {
        self.submit_operation(0, Result::and, operation).await
    }

    /// Like [`Self::call_worker`], for an `operation` that stores nothing, and so survives a failed commit.
    async fn configure_worker<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut Worker) -> T + Send + 'static,
    ) -> Result<T, ClientError> {
        self.submit_operation(0, |_, result| result, |worker| Ok(operation(worker)))
            .await
    }

    /// `combine_results` gets the result of the commit, and that of `operation`, which holds `data_bytes`.
    async fn submit_operation<T: Send + 'static>(
        &self,
        data_bytes: usize,
        combine_results: fn(CallResult<()>, CallResult<T>) -> CallResult<T>,
        operation: impl FnOnce(&mut Worker) -> CallResult<T> + Send + 'static,
    ) -> CallResult<T> {
        let (reply, receiver) = oneshot::channel();
        let build_call = Box::new(move |queued_bytes| {
            Call::Write(Write::Operation(Box::new(move |worker| {
                let result = worker.and_then(operation);
                Box::new(move |commit_result| {
                    drop(queued_bytes);
                    drop(reply.send(combine_results(commit_result, result)));
                })
            })))
        });
        self.writes
            .submit_write([WritePart {
                data_bytes,
                build_call,
            }])
            .await?;
        receiver.await.unwrap_or(Err(ClientError::Closed))
    }

    async fn submit_call(&self, call: Call) -> Result<(), ClientError> {
        self.calls.send(call).await.map_err(|_| ClientError::Closed)
    }
}

fn build_send(
    options: SendOptions,
    data: Bytes,
    batch_error: Option<BatchError>,
) -> (WritePart, PendingSend) {
    let (sender, receiver) = oneshot::channel();
    let (data_bytes, reply) = (
        data.len(),
        SendReply {
            sender,
            batch_error,
        },
    );
    let build_call = Box::new(|queued_bytes| {
        Call::Write(Write::Send {
            options,
            data,
            reply,
            queued_bytes,
        })
    });
    (
        WritePart {
            data_bytes,
            build_call,
        },
        PendingSend(receiver),
    )
}

/// Completes when a blob of [`Client::start_send`] is durable in the outbox.
#[derive(Debug)]
#[must_use = "the send can still fail"]
pub struct PendingSend(oneshot::Receiver<Result<SendReceipt, ClientError>>);

impl Future for PendingSend {
    type Output = Result<SendReceipt, ClientError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let reply = Pin::new(&mut self.0).poll(context);
        reply.map(|reply| reply.unwrap_or(Err(ClientError::Closed)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClientOptions, DeviceConfig};

    #[tokio::test]
    async fn ends_the_transaction_of_a_read_that_does_not_use_the_storage() {
        let key = "AgICAgICAgICAgICAgICAgICAgICAgICAgICAgICAgI";
        let url = format!("sorrel1://127.0.0.1:1/{key}/{key}/AwMDAwMDAwMDAwMDAwMDAw");
        let (directory, url) = (tempfile::tempdir().unwrap(), url.parse().unwrap());
        let options = ClientOptions {
            is_online: false,
            ..ClientOptions::default()
        };
        let client = Client::link(directory.path(), &url, DeviceConfig::default(), options);
        let client = client.await.unwrap();

        for _ in 0..3 {
            client.read_device(|_| Ok(())).await.unwrap();
        }

        client.get_status().await.unwrap();
    }
}
