//! The calls of a [`Client`] that change the group, or prepare to give up this device.

use std::time::Duration;

use sorrel_sync::{ChangeId, ChangeState, DeviceError, DeviceId, LinkCode, RejectedChange};

use super::waiting::ConnectionLease;
use super::{Client, SqliteDevice};
use crate::ClientError;
use crate::platform::timeout;

/// Covers the delay of an online member's acknowledgment in a group of up to 6 devices.
const DELETION_ACK_TIMEOUT: Duration = Duration::from_secs(16);

/// What precedes the request of a roster change.
#[derive(Clone, Copy)]
enum Preparation {
    /// No drain, which the target of a removal could prolong.
    RosterCheck,
    Drain,
    /// Peers can answer too.
    Sync,
    /// A sync, and the deletion of the blobs that wait as replaced.
    Departure,
    /// A drain, and the upload of that deletion.
    ForcedDeparture,
}

/// A roster change needs the relay, but no other device. Each call connects if the client is
/// offline, drains the mailbox, and returns when the change is complete, or fails with
/// [`ClientError::Rejected`]. If it ends earlier, at its time limit for example, it may not have stored the
/// change. One that [`Status::queued_changes`](crate::Status) lists is made or
/// [rejected](Client::take_rejected_changes) at a later connection.
impl Client {
    /// Adds the device that shows `code` to this group. A code works for one group only. Adding a
    /// member again changes nothing.
    pub async fn add_device(&self, code: LinkCode) -> Result<DeviceId, ClientError> {
        self.add_member(code, true).await
    }

    /// Like [`Self::add_device`], but that device cannot add or remove members.
    pub async fn add_restricted_device(&self, code: LinkCode) -> Result<DeviceId, ClientError> {
        self.add_member(code, false).await
    }

    /// Syncs, and then removes a device from this group. It is rejected, and changes nothing, while
    /// this device lacks blobs, since the removed one may be their last holder, and while only that
    /// one keeps blobs that another member lacks.
    pub async fn remove_device(&self, device_id: DeviceId) -> Result<(), ClientError> {
        self.change_roster(Preparation::Sync, move |device| {
            device.remove_device(device_id, false)
        })
        .await
    }

    /// Removes a device whatever this one lacks. Blobs that only it holds are reported as lost.
    /// On a restricted device it fails, and only ends the wait for a silent member.
    pub async fn force_remove_device(&self, device_id: DeviceId) -> Result<(), ClientError> {
        self.change_roster(Preparation::RosterCheck, move |device| {
            device.remove_device(device_id, true)
        })
        .await
    }

    /// Removes this device from its group. If blobs wait as replaced, it first signs their deletion, and waits up to
    /// 16 s for a member's acknowledgment. It is rejected, and changes nothing else, while this device
    /// has [exclusive](crate::Status::exclusive_count) blobs. It succeeds on a device that is no member
    /// any more, so a call that has timed out can be repeated. Between that check and the relay's answer,
    /// a send fails with [`DeviceError::LeavePending`].
    pub async fn leave_group(&self) -> Result<(), ClientError> {
        self.leave(false).await
    }

    /// Removes this device from its group, whatever only it holds. If blobs wait as replaced, it first signs their
    /// deletion, and waits up to 16 s until that is sent.
    pub async fn force_leave_group(&self) -> Result<(), ClientError> {
        self.leave(true).await
    }

    /// Waits until this device is synced, `successor` has received every blob that it holds, whoever
    /// sent it, and a member keeps those that another lacks. With `None`, any other member may hold
    /// each, unless all have pruned it.
    ///
    /// Only answers that members give during the call count, so one must sync before it returns. It
    /// serves them meanwhile, through any refusals, and connects if the client is offline. During the
    /// call, and after a success for 7 days or until it sends again, they do not count this device as
    /// a holder.
    pub async fn wait_until_safe_to_wipe(
        &self,
        successor: Option<DeviceId>,
    ) -> Result<(), ClientError> {
        let _lease = ConnectionLease::acquire(self);
        self.limit_time(async {
            self.drain_mailbox().await?;
            let start = self.call_device(move |device| Ok(device.start_handover(successor)));
            let _handover = start.await?;
            self.check_after_each_commit(move |device| Ok(device.check_handover(successor)?))
                .await
        })
        .await
    }

    /// Returns the roster changes that were rejected after their call had ended, in any process. Each is
    /// returned once.
    pub async fn take_rejected_changes(&self) -> Result<Vec<RejectedChange>, ClientError> {
        // A read needs no write lock.
        if !self
            .read_device(|device| Ok(device.has_rejected_changes()?))
            .await?
        {
            return Ok(Vec::new());
        }
        self.call_device(|device| device.take_rejected_changes(None))
            .await
    }

    async fn add_member(
        &self,
        code: LinkCode,
        may_change_roster: bool,
    ) -> Result<DeviceId, ClientError> {
        let device_id = code.get_device_id();
        let propose = move |device: &mut SqliteDevice| device.add_device(&code, may_change_roster);
        self.change_roster(Preparation::Drain, propose).await?;
        Ok(device_id)
    }

    /// `preparation` comes first, so that `propose` sees the current roster, and so that nothing is left
    /// pending when the relay is unreachable.
    async fn change_roster(
        &self,
        preparation: Preparation,
        propose: impl FnOnce(&mut SqliteDevice) -> Result<ChangeId, DeviceError> + Send + 'static,
    ) -> Result<(), ClientError> {
        let _lease = ConnectionLease::acquire(self);
        self.limit_time(async {
            let sync = match preparation {
                Preparation::RosterCheck => self.check_roster().await?,
                _ => self.drain_mailbox().await?,
            };
            if let Preparation::Sync | Preparation::Departure = preparation {
                self.flush_while_peers_answer(&sync).await?;
            }
            if let Preparation::Departure | Preparation::ForcedDeparture = preparation {
                self.deliver_batched_deletion(preparation).await?;
            }
            let change_id = self.call_device(propose).await?;
            // Another process on the directory may finish it, so the stored state decides.
            let result = self
                .check_after_each_commit(move |device| {
                    match device.get_change_state(change_id)? {
                        Some(ChangeState::Pending) => Ok(false),
                        Some(ChangeState::Committed) => Ok(true),
                        Some(ChangeState::Rejected(rejection)) => {
                            Err(ClientError::Rejected(rejection))
                        }
                        None => Err(ClientError::ChangeResultExpired),
                    }
                })
                .await;
            if let Err(ClientError::Rejected(_)) = result {
                // If this fails, the rejection is only reported a second time.
                let _ = self
                    .call_device(move |device| device.take_rejected_changes(Some(change_id)))
                    .await;
            }
            result
        })
        .await
    }

    /// Signs the deletion of the blobs that wait as replaced. It is exclusive until a member acknowledges it, so this
    /// waits up to [`DELETION_ACK_TIMEOUT`]. A forced departure waits only until it is sent or refused.
    async fn deliver_batched_deletion(&self, preparation: Preparation) -> Result<(), ClientError> {
        let sign_deletion = |device: &mut SqliteDevice| {
            let last_blob = device.find_last_own_blob()?;
            // A device that cannot send gets its result from the leave itself.
            Ok(device.delete_blobs(&[]).is_ok() && device.find_last_own_blob()? != last_blob)
        };
        if !self.call_device(sign_deletion).await? {
            return Ok(());
        }
        if let Preparation::ForcedDeparture = preparation {
            // No failure of the deletion prevents a forced leave.
            let _ = timeout(DELETION_ACK_TIMEOUT, self.wait_until_deleted()).await;
            return Ok(());
        }
        let acknowledgment =
            self.check_after_each_commit(|device| Ok(device.get_status()?.exclusive_count == 0));
        (timeout(DELETION_ACK_TIMEOUT, acknowledgment).await).unwrap_or(Ok(()))
    }

    async fn leave(&self, is_forced: bool) -> Result<(), ClientError> {
        let preparation = if is_forced {
            Preparation::ForcedDeparture
        } else {
            Preparation::Departure
        };
        let change = self.change_roster(preparation, move |device| device.leave_group(is_forced));
        match change.await {
            Err(ClientError::Device(error)) if matches!(*error, DeviceError::Removed) => Ok(()),
            result => result,
        }
    }
}
