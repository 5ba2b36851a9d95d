//! The loss of confirmed writes in some shards, and the notices that report it.

use rand::RngExt;
use sorrel_wire::MailboxId;
use sorrel_wire::loss::{LossGeneration, LossNotice};

use super::{Mailboxes, ModelRelay, RelayDefect, Slots};

/// One for each bit of the mask in [`ModelRelay::lose_shards`].
const SHARD_COUNT: usize = 8;

/// What a shard keeps when most of its replicas are erased.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ShardLoss {
    /// Nothing.
    Everything,
    /// Only its tokens and markers, as on a replica that has missed every other write.
    AllButTokens,
    /// A random half of its cells, seals, slots and token sets.
    RandomHalf,
}

/// What the nodes have stored at one moment.
pub struct RelaySnapshot {
    mailboxes: Mailboxes,
    slots: Slots,
    losses: Losses,
}

#[derive(Clone, Default)]
pub(super) struct Losses {
    history_id: u32,
    shard_loss_numbers: [u32; SHARD_COUNT],
}

impl Losses {
    pub fn start_history(&mut self) {
        self.history_id += 1;
        self.shard_loss_numbers = Default::default();
    }

    fn get_loss_number(&self) -> u32 {
        self.shard_loss_numbers.into_iter().fold(0, u32::max)
    }
}

impl ModelRelay {
    /// Applies `loss` to each shard whose bit is set in `shard_mask`.
    pub fn lose_shards(&mut self, shard_mask: u8, loss: ShardLoss) {
        let is_selected = |shard: usize| shard_mask >> shard & 1 == 1;
        let loss_number = self.losses.get_loss_number() + 1;
        for shard in (0..SHARD_COUNT).filter(|&shard| is_selected(shard)) {
            self.losses.shard_loss_numbers[shard] = loss_number;
        }
        let mut is_lost = |mailbox_id: MailboxId, is_token_set: bool| {
            is_selected(get_shard(mailbox_id))
                && match loss {
                    ShardLoss::Everything => true,
                    ShardLoss::AllButTokens => !is_token_set,
                    ShardLoss::RandomHalf => self.rng.random(),
                }
        };
        self.slots.lose_slots(|slot_id| is_lost(slot_id, false));
        self.mailboxes.lose_writes(is_lost);
    }

    pub fn take_snapshot(&self) -> RelaySnapshot {
        RelaySnapshot {
            mailboxes: self.mailboxes.clone(),
            slots: self.slots.clone(),
            losses: self.losses.clone(),
        }
    }

    /// Reverts every node to `snapshot`, which causes no loss notice.
    pub fn restore_snapshot(&mut self, snapshot: RelaySnapshot) {
        (self.mailboxes, self.slots) = (snapshot.mailboxes, snapshot.slots);
        self.losses = snapshot.losses;
    }

    pub(super) fn find_loss_notice(&self, mailbox_id: MailboxId) -> Option<LossNotice> {
        let generation = LossGeneration {
            history_id: self.losses.history_id,
            loss_number: self.losses.get_loss_number(),
        };
        let is_reported =
            generation.loss_number > 0 && self.defect != Some(RelayDefect::HidesLosses);
        is_reported.then_some(LossNotice {
            generation,
            shard_loss_number: self.losses.shard_loss_numbers[get_shard(mailbox_id)],
        })
    }
}

/// The ID of a mailbox's markers is the complement of its own, and so has the same shard.
fn get_shard(mailbox_id: MailboxId) -> usize {
    usize::from(mailbox_id.0[0] ^ mailbox_id.0[1]) % SHARD_COUNT
}
