//! The exported client object.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use sorrel_client::{
    BlobId, BlobSelector, BlobState, ClientError, Cursor, DeviceId, InboxEntry, LinkCode, OwnBlob,
    RecordId, RelayUrl, SendOptions, SendReceipt,
};

use crate::archive::{ArchiveSegment, ArchiveSource, parse_key};
use crate::credits::CreditSource;
use crate::error::{ErrorKind, SorrelError};
use crate::options::{ClientOptions, DeviceConfig, convert_options, find_credit_source};
use crate::push::PushEndpoint;
use crate::streams::{EventStream, ProgressWatcher};
use crate::sync_state::SyncOutcome;
use crate::timer_runtime::run_timed_call;
use crate::types::{OutgoingBlob, RejectedChange, SendResults, Status};
use crate::wake_barrier::run_call;

/// One open device. A result is returned only after it is durable. Every call works offline except
/// those that wait. A cancelled call may still take effect.
#[derive(uniffi::Object)]
pub struct Client(
    sorrel_client::Client,
    #[expect(dead_code, reason = "the device has only a weak reference")]
    Option<Arc<dyn CreditSource>>,
);

/// Returns the items of a blob from `send_packed`, in order. Any other blob is an invalid argument.
#[uniffi::export]
pub fn unpack_blob(data: Bytes) -> Result<Vec<Bytes>, SorrelError> {
    sorrel_client::unpack_blob(data)
        .map_err(|cause| SorrelError::from_invalid_argument("data", cause))
}

#[uniffi::export]
impl Client {
    /// Creates a device and a new group in `directory`, which must not hold a device.
    #[uniffi::constructor(default(options = None))]
    pub async fn create(
        directory: String,
        relay_url: RelayUrl,
        config: DeviceConfig,
        options: Option<ClientOptions>,
    ) -> Result<Self, SorrelError> {
        Self::start(options, |options| {
            sorrel_client::Client::create(directory, &relay_url, config.into(), options)
        })
        .await
    }

    /// Creates a device and a new group in `directory`, with the blobs of an archive in its inbox. It checks
    /// every segment before it creates anything.
    #[uniffi::constructor(default(options = None))]
    pub async fn create_from_archive(
        directory: String,
        relay_url: RelayUrl,
        config: DeviceConfig,
        source: ArchiveSource,
        options: Option<ClientOptions>,
    ) -> Result<Self, SorrelError> {
        let (config, archive) = (config.into(), source.list_segments()?);
        Self::start(options, |options| {
            sorrel_client::Client::create_from_archive(
                directory, &relay_url, config, options, archive,
            )
        })
        .await
    }

    /// Returns the next segment of the archive, or none if `after` covers everything. Store the segment, then
    /// its cursor, and call again. Export before you prune.
    #[uniffi::method(default(after = None))]
    pub async fn export_archive(
        &self,
        archive_key: String,
        after: Option<Bytes>,
    ) -> Result<Option<ArchiveSegment>, SorrelError> {
        let (key, after) = (
            parse_key(&archive_key)?,
            after.map(|bytes| sorrel_client::ArchiveCursor(bytes.into())),
        );
        Ok((run_call(self.0.export_archive(&key, after.as_ref())).await?).map(Into::into))
    }

    /// Creates a device in `directory` that waits until a member adds its link code.
    #[uniffi::constructor(default(options = None))]
    pub async fn link(
        directory: String,
        relay_url: RelayUrl,
        config: DeviceConfig,
        options: Option<ClientOptions>,
    ) -> Result<Self, SorrelError> {
        Self::start(options, |options| {
            sorrel_client::Client::link(directory, &relay_url, config.into(), options)
        })
        .await
    }

    /// Opens the device in `directory` and resumes its outbox. Other processes may have it open.
    #[uniffi::constructor(default(options = None))]
    pub async fn open(
        directory: String,
        options: Option<ClientOptions>,
    ) -> Result<Self, SorrelError> {
        Self::start(options, |options| {
            sorrel_client::Client::open(directory, options)
        })
        .await
    }

    /// Returns this device's ID. It changes with the event `Restored`.
    pub fn get_device_id(&self) -> DeviceId {
        self.0.get_device_id()
    }

    /// Returns the code with which a member adds this device. It is a secret. Fails once the device
    /// is in a group.
    pub fn get_link_code(&self) -> Result<LinkCode, SorrelError> {
        self.0
            .get_link_code()
            .ok_or_else(|| SorrelError::Permanent {
                kind: ErrorKind::LinkCodeUsed,
                detail: "this device has joined a group, and has no link code".into(),
            })
    }

    /// Calls the credit source again without its backoff, for example after the user's allowance has
    /// grown.
    pub async fn refill_credits(&self) -> Result<(), SorrelError> {
        Ok(run_call(self.0.refill_credits()).await?)
    }

    /// Returns the name of a current or former member.
    pub async fn get_device_name(
        &self,
        device_id: DeviceId,
    ) -> Result<Option<String>, SorrelError> {
        Ok(run_call(self.0.get_device_name(device_id)).await?)
    }

    /// Commits a blob to the outbox. If `key` was used before, nothing is sent and the receipt
    /// describes the earlier blob. With `is_silent`, the blob wakes no device.
    #[uniffi::method(default(key = None, is_silent = false))]
    pub async fn send(
        &self,
        data: Bytes,
        key: Option<String>,
        is_silent: bool,
    ) -> Result<SendReceipt, SorrelError> {
        let options = SendOptions {
            key,
            is_silent,
            ..SendOptions::default()
        };
        Ok(run_call(self.0.send_with_options(data, options)).await?)
    }

    /// Sends `blobs` in order with shared commits, and returns their receipts. It is not atomic, but no
    /// blob after a failed one is sent. So after an error, repeat it with the same keys.
    pub async fn send_batch(
        &self,
        blobs: Vec<OutgoingBlob>,
    ) -> Result<Vec<SendReceipt>, SorrelError> {
        let blobs = Vec::from_iter(blobs.into_iter().map(OutgoingBlob::into_parts));
        Ok(run_call(self.0.send_batch_with_options(blobs)).await?)
    }

    /// Commits all `items` or none, in blobs of up to 24,000 bytes, and returns the receipts of those. A
    /// recipient reads each with `unpack_blob`. If an earlier `send_packed` has used `key`, nothing is sent.
    /// The other options are those of `OutgoingBlob`.
    #[uniffi::method(default(key = None, is_silent = false, is_retained = false, replaces = []))]
    pub async fn send_packed(
        &self,
        items: Vec<Bytes>,
        key: Option<String>,
        is_silent: bool,
        is_retained: bool,
        replaces: Vec<RecordId>,
    ) -> Result<Vec<SendReceipt>, SorrelError> {
        let options = SendOptions {
            key,
            is_silent,
            is_retained,
            replaces,
        };
        Ok(run_call(self.0.send_packed(items, options)).await?)
    }

    /// Deletes the blobs `ids`, of any sender, and those that wait as replaced. Once the earlier own blobs are
    /// sent, each member erases them and gets a `Deletion` entry.
    pub async fn delete_blobs(&self, ids: Vec<RecordId>) -> Result<(), SorrelError> {
        Ok(run_call(self.0.delete_blobs(&ids)).await?)
    }

    /// Equals one concurrent `send` per blob. Kotlin and Python make their `send` calls share it.
    pub async fn send_each(&self, blobs: Vec<OutgoingBlob>) -> SendResults {
        run_call(async {
            let mut starts = Vec::with_capacity(blobs.len());
            for (options, data) in blobs.into_iter().map(OutgoingBlob::into_parts) {
                starts.push(self.0.start_send_with_options(data, options).await);
            }
            let mut results = SendResults::default();
            for (start, index) in starts.into_iter().zip(0..) {
                match async { start?.await }.await {
                    Ok(receipt) => results.receipts.push(receipt),
                    Err(error) => drop(results.errors.insert(index, error.into())),
                }
            }
            results
        })
        .await
    }

    /// Returns the state of this device's blob `seq`, if it exists.
    ///
    /// A restored device has several IDs, each of which counts from 1, so pass the receipt's `sender`. The
    /// default is that of this client's latest receipt with `seq`, or else the newest ID with such a blob.
    #[uniffi::method(default(sender = None))]
    pub async fn get_blob_state(
        &self,
        seq: u64,
        sender: Option<DeviceId>,
    ) -> Result<Option<BlobState>, SorrelError> {
        Ok(run_call(self.0.get_blob_state(BlobSelector { sender, seq })).await?)
    }

    /// Returns up to `limit` inbox entries after the cursor `after`, fewer once they total about
    /// 4 MiB. An empty result is the end.
    #[uniffi::method(default(after = None, limit = 500))]
    pub async fn read_inbox(
        &self,
        after: Option<Cursor>,
        limit: u32,
    ) -> Result<Vec<InboxEntry>, SorrelError> {
        Ok(run_call(self.0.read_inbox(after, limit as usize)).await?)
    }

    /// Returns about `limit` of the blobs that were sent from this directory after `after`, which
    /// the inbox omits. An empty result is the end.
    #[uniffi::method(default(after = None, limit = 500))]
    pub async fn read_own_blobs(
        &self,
        after: Option<BlobId>,
        limit: u32,
    ) -> Result<Vec<OwnBlob>, SorrelError> {
        Ok(run_call(self.0.read_own_blobs(after, limit as usize)).await?)
    }

    /// Returns the members, the outbox by state and recipient, and the number of missing blobs.
    pub async fn get_status(&self) -> Result<Status, SorrelError> {
        Ok(run_call(self.0.get_status()).await?.into())
    }

    /// Returns the roster changes that were rejected after their call had ended. Each is returned once.
    pub async fn take_rejected_changes(&self) -> Result<Vec<RejectedChange>, SorrelError> {
        let rejected = run_call(self.0.take_rejected_changes()).await?;
        Ok(rejected.into_iter().map(Into::into).collect())
    }

    /// Deletes the inbox entries up to `through`, and the records that every member has
    /// received. Returns the number of deleted records.
    pub async fn prune(&self, through: Option<Cursor>) -> Result<u64, SorrelError> {
        Ok(run_call(self.0.prune(through)).await?)
    }

    /// Returns a stream of the events from now on, which holds up to `capacity` unread ones. Those of one
    /// commit count as at most a sixteenth of that.
    #[uniffi::method(default(capacity = 4096))]
    pub async fn subscribe_events(&self, capacity: u32) -> Result<EventStream, SorrelError> {
        Ok(EventStream::new(
            run_call(self.0.subscribe_events(capacity as usize)).await?,
        ))
    }

    /// Returns a watcher of the connection, the missing blobs and the byte counts.
    pub fn watch_progress(&self) -> ProgressWatcher {
        ProgressWatcher::new(self.0.watch_progress())
    }

    /// Keeps a connection to the relay, or drops it.
    pub async fn set_online(&self, is_online: bool) -> Result<(), SorrelError> {
        Ok(run_call(self.0.set_online(is_online)).await?)
    }

    /// Says whether the user sees the app. If so, an idle client leaves a silent gateway within 30 s
    /// instead of four minutes, for a ping every 20 s.
    pub async fn set_foreground(&self, is_foreground: bool) -> Result<(), SorrelError> {
        Ok(run_call(self.0.set_foreground(is_foreground)).await?)
    }

    /// Commits the endpoint at which this device is woken, or its removal. The client registers it when
    /// it is next connected. The current endpoint changes nothing.
    pub async fn set_push_endpoint(
        &self,
        endpoint: Option<PushEndpoint>,
    ) -> Result<(), SorrelError> {
        Ok(run_call(self.0.set_push_endpoint(endpoint.map(Into::into))).await?)
    }

    /// Replaces the gateway addresses, trust anchor and access token of the same relay.
    pub async fn set_relay_url(&self, relay_url: RelayUrl) -> Result<(), SorrelError> {
        Ok(run_call(self.0.set_relay_url(relay_url)).await?)
    }

    /// Ends the current transaction, disconnects, and returns with no lock held that could block
    /// another process. Call it before the operating system suspends this one. Calls that have not
    /// returned wait for `resume`.
    // Not `suspend`, which is a keyword in Kotlin.
    pub async fn pause(&self) {
        run_call(self.0.suspend()).await;
    }

    /// Continues after `pause`, and reconnects if the client is online.
    pub async fn resume(&self) {
        run_call(self.0.resume()).await;
    }

    /// Commits the calls made so far, disconnects and releases the directory.
    // Not `close`, which the generated Kotlin class defines to free the handle.
    pub async fn shutdown(&self) {
        run_call(self.0.close()).await;
    }
}

// Only these calls use a timer. The others run on the foreign executor alone. A call that exceeds
// its optional `time_limit` fails with `ErrorKind::TimedOut`.
#[uniffi::export]
impl Client {
    /// Syncs until nothing is left to do or `time_limit` has passed, as in a phone's background
    /// task. An offline client connects for the duration of the call.
    pub async fn sync_once(&self, time_limit: Duration) -> Result<SyncOutcome, SorrelError> {
        Ok(run_timed_call(self.0.sync_once(time_limit)).await?.into())
    }

    /// Waits until the mailbox is drained and the relay has confirmed or refused every upload.
    #[uniffi::method(default(time_limit = None))]
    pub async fn flush(&self, time_limit: Option<Duration>) -> Result<(), SorrelError> {
        run_timed_call(self.limit_time(time_limit).flush()).await
    }

    /// Adds the device that shows `link_code` to this group, through the relay. Adding a member again
    /// changes nothing.
    #[uniffi::method(default(may_change_roster = true, time_limit = None))]
    pub async fn add_device(
        &self,
        link_code: LinkCode,
        may_change_roster: bool,
        time_limit: Option<Duration>,
    ) -> Result<DeviceId, SorrelError> {
        let client = self.limit_time(time_limit);
        Ok(match may_change_roster {
            true => run_timed_call(client.add_device(link_code)).await?,
            false => run_timed_call(client.add_restricted_device(link_code)).await?,
        })
    }

    /// Syncs, and then removes a device. Without `force` it fails while this device lacks blobs.
    #[uniffi::method(default(force = false, time_limit = None))]
    pub async fn remove_device(
        &self,
        device_id: DeviceId,
        force: bool,
        time_limit: Option<Duration>,
    ) -> Result<(), SorrelError> {
        let client = self.limit_time(time_limit);
        match force {
            true => run_timed_call(client.force_remove_device(device_id)).await,
            false => run_timed_call(client.remove_device(device_id)).await,
        }
    }

    /// Removes this device from its group. Without `force` it fails while this device holds blobs
    /// that no other member has acknowledged.
    #[uniffi::method(default(force = false, time_limit = None))]
    pub async fn leave_group(
        &self,
        force: bool,
        time_limit: Option<Duration>,
    ) -> Result<(), SorrelError> {
        let client = self.limit_time(time_limit);
        match force {
            true => run_timed_call(client.force_leave_group()).await,
            false => run_timed_call(client.leave_group()).await,
        }
    }

    /// Waits until this device is synced, and `successor`, or else any member, has each blob that it
    /// holds. Only answers that members give during the call count.
    #[uniffi::method(default(successor = None, time_limit = None))]
    pub async fn wait_until_safe_to_wipe(
        &self,
        successor: Option<DeviceId>,
        time_limit: Option<Duration>,
    ) -> Result<(), SorrelError> {
        run_timed_call(
            self.limit_time(time_limit)
                .wait_until_safe_to_wipe(successor),
        )
        .await
    }

    /// Waits until the notifier has the last change of the push endpoint, and every member's mailbox
    /// its result.
    #[uniffi::method(default(time_limit = None))]
    pub async fn wait_until_push_updated(
        &self,
        time_limit: Option<Duration>,
    ) -> Result<(), SorrelError> {
        run_timed_call(self.limit_time(time_limit).wait_until_push_updated()).await
    }

    /// Waits until a member has added this device.
    #[uniffi::method(default(time_limit = None))]
    pub async fn wait_until_added(&self, time_limit: Option<Duration>) -> Result<(), SorrelError> {
        run_timed_call(self.limit_time(time_limit).wait_until_added()).await
    }

    /// Waits until blob `seq` is sent. Fails once only refused copies remain. `sender` is as in `get_blob_state`.
    #[uniffi::method(default(time_limit = None, sender = None))]
    pub async fn wait_until_sent(
        &self,
        seq: u64,
        time_limit: Option<Duration>,
        sender: Option<DeviceId>,
    ) -> Result<(), SorrelError> {
        let blob = BlobSelector { sender, seq };
        run_timed_call(self.limit_time(time_limit).wait_until_sent(blob)).await
    }

    /// Waits until the deletions of the earlier `delete_blobs` calls are sent.
    #[uniffi::method(default(time_limit = None))]
    pub async fn wait_until_deleted(
        &self,
        time_limit: Option<Duration>,
    ) -> Result<(), SorrelError> {
        run_timed_call(self.limit_time(time_limit).wait_until_deleted()).await
    }

    /// Waits until every recipient has acknowledged blob `seq`. `sender` is as in `get_blob_state`.
    #[uniffi::method(default(time_limit = None, sender = None))]
    pub async fn wait_until_delivered(
        &self,
        seq: u64,
        time_limit: Option<Duration>,
        sender: Option<DeviceId>,
    ) -> Result<(), SorrelError> {
        let blob = BlobSelector { sender, seq };
        run_timed_call(self.limit_time(time_limit).wait_until_delivered(blob)).await
    }
}

impl Client {
    async fn start<Startup: Future<Output = Result<sorrel_client::Client, ClientError>>>(
        options: Option<ClientOptions>,
        start_client: impl FnOnce(sorrel_client::ClientOptions) -> Startup,
    ) -> Result<Self, SorrelError> {
        let credit_source = find_credit_source(options.as_ref());
        let startup = start_client(convert_options(options)?);
        Ok(Self(run_call(startup).await?, credit_source))
    }

    fn limit_time(&self, time_limit: Option<Duration>) -> sorrel_client::Client {
        time_limit.map_or_else(|| self.0.clone(), |limit| self.0.with_time_limit(limit))
    }
}
