//! The traffic statistics of a device.

use sorrel_wire::mailbox::WriteOperation;

/// Totals since a device was opened.
#[derive(Debug, Clone, Copy, Default)]
pub struct Counters {
    /// Appended cells that carry records, replays included.
    pub data_cells_appended: u64,
    /// Appended cells that carry no record.
    pub control_cells_appended: u64,
    /// Write requests that the relay has carried out. Refusals and reads of empty slots do not count.
    pub writes_completed: u64,
    /// Received cells that carry records, duplicates included.
    pub data_cells_received: u64,
    /// Received cells that carry no record.
    pub control_cells_received: u64,
    /// Rises when a wait for missing blobs, or a handover, comes closer to its end. Traffic that cannot
    /// end it, such as a member's new blobs, does not count.
    pub repair_steps: u64,
    /// Rises when the relay confirms cells of the outbox.
    pub outbox_steps: u64,
    /// Rises when the relay completes a request of a drain, a flush, a roster change or a transfer.
    pub request_steps: u64,
    /// Received cells that no key decrypted.
    pub invalid_cells: u64,
    /// Cells and messages that decrypted, and were malformed or wrongly signed.
    pub invalid_records: u64,
    /// Release keys of records that the relay has confirmed.
    pub cells_released: u64,
    /// Cells probed or inspected.
    pub cells_probed: u64,
    /// Wake-ups of peers that were requested from the notifier.
    pub wake_requests: u64,
    /// Bytes of the messages to the gateway.
    pub uploaded_bytes: u64,
    /// Bytes of the messages from the gateway.
    pub downloaded_bytes: u64,
}

impl Counters {
    /// Counts a write request. Its cells carry records if `is_data`.
    pub(crate) fn count_write(&mut self, operation: &WriteOperation, is_data: bool) {
        let (counter, cell_count) = match operation {
            WriteOperation::Update { append, .. } | WriteOperation::MarkedAppend { append, .. }
                if is_data =>
            {
                (&mut self.data_cells_appended, append.len())
            }
            WriteOperation::Update { append, .. } => {
                (&mut self.control_cells_appended, append.len())
            }
            WriteOperation::Probe { cell_ids } | WriteOperation::Inspect { cell_ids } => {
                (&mut self.cells_probed, cell_ids.len())
            }
            _ => return,
        };
        *counter += cell_count as u64;
    }
}
