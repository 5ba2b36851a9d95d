//! How far a copy has read a mailbox of an earlier identity.
//!
//! It may not ack there, because its original may be alive. So it reads the sealed mailbox in order,
//! and stores its position in the commit that stores the cells.

use sorrel_wire::{Cell, CellId, ReadPosition, WriteKey};

use super::Source;
use crate::database::{Cached, Database, Direction, Singleton};
use crate::identity::DeviceId;
use crate::storage::StorageResult;

/// The mailbox's epoch and owner, and the last stored cell.
#[derive(Default)]
pub(super) struct StoredPosition(Cached<Option<(u64, DeviceId, CellId)>>);

impl StoredPosition {
    pub fn transfer(&mut self, database: &mut Database, direction: Direction) -> StorageResult {
        self.0
            .transfer(database, Singleton::ReadPosition, direction)
    }

    pub fn find_start(&self, source: Source) -> ReadPosition {
        let stored =
            (self.0).filter(|&(epoch, id, _)| (epoch, id) == (source.epoch, source.owner_id));
        let after = stored.map(|(.., cell_id)| cell_id);
        ReadPosition { after }
    }

    /// Moves past `cells`, unless another process is further.
    pub fn advance(&mut self, source: Source, write_key: &WriteKey, cells: &[Cell]) {
        let rank_cell = |cell_id| write_key.rank_cell(cell_id);
        if let Some(cell) = cells.last()
            && self.0.is_none_or(|(epoch, ..)| epoch <= source.epoch)
            && self.find_start(source).after.map(rank_cell) < Some(rank_cell(cell.id))
        {
            *self.0 = Some((source.epoch, source.owner_id, cell.id));
        }
    }
}
