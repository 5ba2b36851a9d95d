//! Log records. They hold the effect of a mutation, so replay reads no run.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sorrel_wire::{CELL_BYTES, Cell, CellId, MailboxId, codec};

use crate::tiered::records::RecordChange;
use crate::{CellKey, ShardId};

const UPDATE_TAG: u8 = 1;
const CONTROL_TAG: u8 = 2;
/// An update that a [`RecordChange`] follows.
const RECORD_UPDATE_TAG: u8 = 3;
const CELL_RECORD_BYTES: usize = 16 + CELL_BYTES;
const TOMBSTONE_RECORD_BYTES: usize = 16 + 1;

/// One mutation, decoded.
pub enum Record<'a> {
    Update(UpdateRecord<'a>),
    Control(Control),
}

/// The cells and tombstones that an update added. Encoded by hand, because it is the hot path.
pub struct UpdateRecord<'a> {
    pub mailbox_id: MailboxId,
    pub record_change: Option<RecordChange>,
    cells: &'a [[u8; CELL_RECORD_BYTES]],
    tombstones: &'a [[u8; TOMBSTONE_RECORD_BYTES]],
}

/// Every other mutation.
#[derive(Serialize, Deserialize)]
pub enum Control {
    DiscardCell(CellKey),
    RotateTombstones(ShardId),
    DeleteShard(ShardId),
    SetMetadata(Vec<u8>, Option<Vec<u8>>),
}

/// Appends an update record. Each tombstone says whether its cell was live.
pub fn encode_update<'a>(
    output: &mut Vec<u8>,
    mailbox_id: &MailboxId,
    cells: impl Iterator<Item = &'a Cell>,
    tombstones: &[(CellId, bool)],
    record_change: Option<&RecordChange>,
) {
    output.push(record_change.map_or(UPDATE_TAG, |_| RECORD_UPDATE_TAG));
    output.extend_from_slice(&mailbox_id.0);
    output.extend_from_slice(&(tombstones.len() as u32).to_le_bytes());
    let cell_count_offset = output.len();
    output.push(0);
    for cell in cells {
        output[cell_count_offset] += 1;
        output.extend_from_slice(&cell.id.0);
        output.extend_from_slice(cell.body.as_ref());
    }
    for (cell_id, was_live) in tombstones {
        output.extend_from_slice(&cell_id.0);
        output.push(u8::from(*was_live));
    }
    if let Some(change) = record_change {
        codec::encode_into(change, output);
    }
}

pub fn encode_control(output: &mut Vec<u8>, control: &Control) {
    output.push(CONTROL_TAG);
    codec::encode_into(control, output);
}

/// Removes one record from the front of `input`. `None` means that it is malformed.
pub fn decode_record<'a>(input: &mut &'a [u8]) -> Option<Record<'a>> {
    match *input.split_off_first()? {
        tag @ (UPDATE_TAG | RECORD_UPDATE_TAG) => {
            let mailbox_id = MailboxId(take_arrays(input, 1)?[0]);
            let tombstone_count = u32::from_le_bytes(take_arrays(input, 1)?[0]);
            let cell_count = *input.split_off_first()?;
            let cells = take_arrays(input, cell_count.into())?;
            let tombstones = take_arrays(input, tombstone_count as usize)?;
            let record_change = match tag {
                RECORD_UPDATE_TAG => Some(take_value(input)?),
                _ => None,
            };
            Some(Record::Update(UpdateRecord {
                record_change,
                mailbox_id,
                cells,
                tombstones,
            }))
        }
        CONTROL_TAG => take_value(input).map(Record::Control),
        _ => None,
    }
}

impl UpdateRecord<'_> {
    pub fn iterate_cells(&self) -> impl Iterator<Item = (CellId, &[u8])> {
        self.cells.iter().map(|record| split_cell_id(record))
    }

    pub fn iterate_tombstones(&self) -> impl Iterator<Item = (CellId, bool)> {
        self.tombstones
            .iter()
            .map(|record| split_cell_id(record))
            .map(|(cell_id, flag)| (cell_id, flag == [1]))
    }
}

fn split_cell_id(record: &[u8]) -> (CellId, &[u8]) {
    let (cell_id, remainder) = record
        .split_first_chunk()
        .expect("a record starts with a cell ID");
    (CellId(*cell_id), remainder)
}

fn take_value<T: DeserializeOwned>(input: &mut &[u8]) -> Option<T> {
    let (value, remainder) = postcard::take_from_bytes(input).ok()?;
    *input = remainder;
    Some(value)
}

fn take_arrays<'a, const LENGTH: usize>(
    input: &mut &'a [u8],
    count: usize,
) -> Option<&'a [[u8; LENGTH]]> {
    Some(input.split_off(..count.checked_mul(LENGTH)?)?.as_chunks().0)
}
