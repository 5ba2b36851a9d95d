//! What an app does with the events and the inbox of a process. The oracle checks each report.

use sorrel_sync::{BlobState, ChangeState, DeviceId, Event, MemberStatus, SyncState};

use super::oracle::DeviceHandle;
use super::script::ProcessKind;
use super::simulation::{ProcessId, Simulation};

/// Inbox entries per read.
const INBOX_PAGE_ENTRIES: usize = 256;

impl Simulation {
    pub(super) fn run_app(&mut self, process_id: ProcessId) {
        let device = process_id.device;
        // Events are not repeated after a restart, so the app asks for what it has missed.
        if std::mem::take(&mut self.get_process(process_id).is_just_opened) {
            self.read_inbox(process_id);
            self.read_blob_states(device);
            self.read_change_states(device);
        }
        while let Some(event) = self.get_process(process_id).device.poll_event() {
            self.handle_event(process_id, event);
        }
        self.advance_syncs(process_id);
        self.check_idle_state(process_id);
    }

    /// Requires that an idle low-memory process has uploaded each copy, or says that it has not.
    fn check_idle_state(&mut self, process_id: ProcessId) {
        let host = &self.hosts[process_id.device.0];
        let device = &host.processes[process_id.index].device;
        if host.get_process_kind(process_id.index) == ProcessKind::LowMemory
            && matches!(device.get_sync_state(), SyncState::Synced { .. })
            && device.is_idle()
            && !device.has_deferred_uploads()
        {
            let status = self.oracle.inspect(process_id.device).get_status();
            let mut members = status.expect("the disk is intact").members.into_iter();
            let is_skipped =
                |member: &MemberStatus| member.queued_count > 0 && member.refusal.is_none();
            if let Some(member) = members.find(is_skipped) {
                self.fail(format_args!("premature idle: {process_id} has {member:?}"));
            }
        }
    }

    fn handle_event(&mut self, process_id: ProcessId, event: Event) {
        let device = process_id.device;
        self.log("event", format_args!("{process_id} {event:?}"));
        self.trace.add_observation((process_id.device, &event));
        match &event {
            Event::InboxAdvanced => return self.read_inbox(process_id),
            &Event::Sent { sender, seq, .. } => {
                return self.handle_report(process_id, (sender, seq), BlobState::Sent);
            }
            &Event::Delivered { sender, seq, .. } => {
                return self.handle_report(process_id, (sender, seq), BlobState::Delivered);
            }
            &Event::Synced { deferred_count, .. } => {
                let result = self.oracle.check_deferred_count(device, deferred_count);
                self.enforce(result);
                self.handle_synced(process_id);
            }
            Event::ChangeFinished { change_id, result } => {
                let result = (self.oracle).check_change_result(device, *change_id, result.clone());
                self.enforce(result);
            }
            Event::Forked => {
                let model = self.relay.find_model();
                let has_conflict = model.is_some_and(|model| model.slots.has_conflict());
                let result = self.oracle.check_fork(device, has_conflict);
                self.enforce(result);
            }
            _ => {}
        }
        self.hosts[device.0].events.push(event);
    }

    fn handle_synced(&mut self, process_id: ProcessId) {
        let process = &self.hosts[process_id.device.0].processes[process_id.index];
        let mailbox_id = process.device.get_mailbox_id();
        let subscription_time =
            (process.connection_id.zip(mailbox_id)).and_then(|(connection_id, mailbox_id)| {
                self.relay.find_subscription_time(connection_id, mailbox_id)
            });
        let drain_start = (process.sync_requested_at).max(subscription_time.unwrap_or_default());
        let result = self.oracle.check_synced(process_id.device, drain_start);
        self.enforce(result);
    }

    fn handle_report(&mut self, process_id: ProcessId, id: (DeviceId, u64), state: BlobState) {
        let Some(blob) = self.oracle.find_own_blob(process_id.device, id) else {
            self.fail(format_args!(
                "unknown report: {process_id} has {state:?} for {id:?}"
            ));
        };
        let (sender_id, seq) = id;
        let reported_seqs = &mut self.get_process(process_id).reported_seqs;
        if reported_seqs.insert((sender_id, state), seq) >= Some(seq) {
            self.fail(format_args!(
                "misordered report: {process_id} has {state:?} for {id:?}"
            ));
        }
        let result = (self.oracle).check_report(process_id.device, blob, state);
        self.enforce(result);
    }

    /// Reads the inbox from the app's cursor.
    fn read_inbox(&mut self, process_id: ProcessId) {
        let device = process_id.device;
        loop {
            let cursor = self.oracle.get_app(device).cursor;
            let entries = (self.get_process(process_id).device)
                .read_inbox(cursor, INBOX_PAGE_ENTRIES)
                .unwrap_or_else(|error| self.fail(format_args!("{device:?} read_inbox: {error}")));
            if entries.is_empty() {
                break;
            }
            for entry in entries {
                self.trace.add_observation((device, &entry));
                let result = self.oracle.check_inbox_entry(device, &entry);
                match result {
                    Ok(Some(blob)) => self.log("inbox", format_args!("{device:?} reads {blob:?}")),
                    _ => self.log(
                        "inbox",
                        format_args!("{device:?} reads {:?}", entry.content),
                    ),
                }
                self.enforce(result);
            }
        }
        // The reads opened a transaction. On a full disk its commit may fail, which loses nothing.
        if let Err(error) = self.commit_process(process_id) {
            self.log("fault", format_args!("{process_id} {error}"));
        }
    }

    fn read_blob_states(&mut self, device: DeviceHandle) {
        let mut outbox = self.oracle.get_app(device).outbox.clone();
        outbox.retain(|_, state| *state < BlobState::Delivered);
        for blob_id in outbox.into_keys() {
            let blob = self.oracle.get_blob(blob_id);
            let id = sorrel_sync::BlobId {
                sender: blob.sender_id,
                seq: blob.seq,
            };
            let state = match self.oracle.inspect(device).get_blob_state(id) {
                Ok(Some(state)) => state,
                other => self.fail(format_args!("{device:?} has {other:?} for {id:?}")),
            };
            let result = self.oracle.check_report(device, blob_id, state);
            self.enforce(result);
        }
    }

    fn read_change_states(&mut self, device: DeviceHandle) {
        let mut changes = self.oracle.get_app(device).changes.clone();
        changes.retain(|_, result| result.is_none());
        for change_id in changes.into_keys() {
            let result = match self.oracle.inspect(device).get_change_state(change_id) {
                Ok(Some(ChangeState::Pending)) => continue,
                Ok(Some(ChangeState::Committed)) => Ok(()),
                Ok(Some(ChangeState::Rejected(rejection))) => Err(rejection),
                other => self.fail(format_args!("{device:?} has {other:?} for {change_id:?}")),
            };
            self.log(
                "event",
                format_args!("{device:?} finds {result:?} for {change_id:?}"),
            );
            let result = self.oracle.check_change_result(device, change_id, result);
            self.enforce(result);
        }
    }
}
