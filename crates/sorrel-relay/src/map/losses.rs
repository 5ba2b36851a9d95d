//! The possible losses of confirmed writes that the map records, so that devices can be told.
//!
//! The upper bits of a shard's [`Epoch`] are the number of its latest loss.

use std::cmp::Reverse;

use sorrel_store::ShardId;
use sorrel_wire::loss::{LossGeneration, MAX_LOSS_NUMBER};

use super::{ChangeError, ClusterMap, Epoch, History, MapVersion, ShardEntry};

/// The number of lower bits of an [`Epoch`], which count the changes since the shard's latest loss.
const LOSS_NUMBER_SHIFT: u32 = 40;

impl ShardEntry {
    /// Returns the number of the shard's latest loss, or 0.
    pub fn get_loss_number(&self) -> u32 {
        (self.epoch.0 >> LOSS_NUMBER_SHIFT) as u32
    }

    /// Returns whether the sources may lack a confirmed write, and the current epoch did not begin with
    /// [`MapChange::RecordLosses`](super::MapChange::RecordLosses).
    pub fn has_unrecorded_loss(&self) -> bool {
        !self.has_source_quorum() && self.epoch != build_first_epoch(self.get_loss_number())
    }

    /// Returns whether the sources may lack a confirmed write, and the loss number is below `loss_number`.
    pub fn has_loss_below(&self, loss_number: u32) -> bool {
        !self.has_source_quorum() && self.get_loss_number() < loss_number
    }
}

impl ClusterMap {
    /// Returns the latest loss in any shard. It takes time in proportion to the number of shards.
    pub fn find_loss_generation(&self) -> Option<LossGeneration> {
        let loss_number = self.shards.iter().map(ShardEntry::get_loss_number).max()?;
        let history_id = match self.find_history() {
            Some(History::Automatic(Reverse(time_s)) | History::Declared(time_s)) => time_s,
            Some(History::Untagged) | None => 0,
        };
        (loss_number > 0).then_some(LossGeneration {
            history_id,
            loss_number,
        })
    }

    /// Records a loss in every shard, in the first map of a history that replaces an erased one.
    pub fn record_erasure(&mut self) {
        let result = self.record_losses(|_| true, 0, self.version);
        result.expect("a new history has shards and no loss number");
    }

    pub(super) fn record_losses(
        &mut self,
        is_lost: impl Fn(&ShardEntry) -> bool,
        min_loss_number: u32,
        version: MapVersion,
    ) -> Result<(), ChangeError> {
        let next_epoch = self.build_next_loss_epoch(min_loss_number)?;
        if !self.shards.iter().any(&is_lost) {
            return Err(ChangeError::Obsolete);
        }
        for entry in self.shards.iter_mut().filter(|entry| is_lost(entry)) {
            entry.epoch = next_epoch;
            entry.changed_in = version;
        }
        Ok(())
    }

    pub(super) fn record_damage(
        &mut self,
        shard: ShardId,
        epoch: Epoch,
        version: MapVersion,
    ) -> Result<(), ChangeError> {
        let next_epoch = self.build_next_loss_epoch(0)?;
        self.update_shard(shard, version, |entry| {
            if entry.epoch != epoch {
                return Err(ChangeError::Obsolete);
            }
            entry.epoch = next_epoch;
            Ok(())
        })
    }

    fn build_next_loss_epoch(&self, min_loss_number: u32) -> Result<Epoch, ChangeError> {
        let generation = self.find_loss_generation();
        let loss_number = generation.map_or(0, |generation| generation.loss_number) + 1;
        let loss_number = loss_number.max(min_loss_number);
        let epoch = (loss_number <= MAX_LOSS_NUMBER).then(|| build_first_epoch(loss_number));
        epoch.ok_or(ChangeError::Obsolete)
    }
}

fn build_first_epoch(loss_number: u32) -> Epoch {
    Epoch(u64::from(loss_number) << LOSS_NUMBER_SHIFT)
}
