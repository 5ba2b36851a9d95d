//! How far a device has read its mailboxes.
//!
//! A copy may not ack in a mailbox of an earlier identity, because its original may be alive. So it reads
//! that sealed mailbox in order, and stores its position in the commit that stores the cells.

use minicbor::{Decode, Encode};
use sorrel_wire::{Cell, CellId, ReadPosition, WriteKey};

use super::Source;
use crate::base::encoding::positional;
use crate::base::identity::DeviceId;

#[derive(Default, Encode, Decode)]
#[cfg_attr(test, derive(serde::Serialize, serde::Deserialize))]
pub(crate) struct ReadProgress {
    /// The mailboxes of all earlier epochs have had their final drain.
    #[n(0)]
    pub reading_epoch: u64,
    /// The epoch and the owner of the last mailbox that was read in order, and its last stored cell.
    #[cbor(n(1), with = "positional")]
    pub position: Option<(u64, DeviceId, CellId)>,
    /// The last epoch of which a pass has read the mailbox before the drain of an earlier one.
    #[n(2)]
    #[cfg_attr(test, serde(default, skip_serializing_if = "Option::is_none"))]
    pub read_ahead_epoch: Option<u64>,
}

impl ReadProgress {
    pub(super) fn find_start(&self, source: Source) -> ReadPosition {
        let stored = (self.position)
            .filter(|&(epoch, id, _)| (epoch, id) == (source.epoch, source.owner_id));
        let after = stored.map(|(.., cell_id)| cell_id);
        ReadPosition { after }
    }

    /// Moves past `cells`, unless another process is further.
    pub(super) fn advance_position(
        &mut self,
        source: Source,
        write_key: &WriteKey,
        cells: &[Cell],
    ) {
        let rank_cell = |cell_id| write_key.rank_cell(cell_id);
        if let Some(cell) = cells.last()
            && self
                .position
                .is_none_or(|(epoch, ..)| epoch <= source.epoch)
            && self.find_start(source).after.map(rank_cell) < Some(rank_cell(cell.id))
        {
            self.position = Some((source.epoch, source.owner_id, cell.id));
        }
    }
}
