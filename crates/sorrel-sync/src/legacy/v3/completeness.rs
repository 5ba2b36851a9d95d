//! The state of [`Completeness`](crate::completeness::Completeness) in versions 2 and 3, where it is spread over
//! seven singletons.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use sorrel_wire::loss::LossGeneration;

use super::repair::StoredRepair;
use super::{insert_converted, load_singleton};
use crate::base::database::{Database, Key, Singleton};
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::completeness::{
    CopyState, EarlyReplay, EpochTrust, Evidence, Heads, RecoveryState, RestoreState,
    StoredCompleteness,
};
use crate::history::StoredHistory;
use crate::message::LossCause;
use crate::message::LostHistory;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RelayLosses {
    generation: Option<LossGeneration>,
    has_noticed_loss: bool,
    has_complete_answer: bool,
    is_last_epoch: bool,
    has_early_replay: bool,
    has_untraceable_blobs: bool,
    is_epoch_unproven: bool,
    should_check_entry: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StoredRecovery {
    complete_epoch: u64,
    answered_ids: BTreeSet<DeviceId>,
    pub(super) recovering_ids: BTreeSet<DeviceId>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Restores {
    instance_id: Option<u128>,
    is_unchecked: bool,
    own_id: Option<u64>,
    awaits_original: bool,
    is_proven: bool,
    peer_ids: BTreeMap<DeviceId, u64>,
}

pub(super) fn convert_entries(database: &mut Database) -> StorageResult {
    // The conversion of version 1 stores the current value.
    if database
        .storage
        .get(&Key::from(Singleton::Completeness))?
        .is_none()
    {
        let converted = load_state(database)?;
        insert_converted(Singleton::Completeness, &converted, database);
    }
    Ok(())
}

fn load_state(database: &mut Database) -> StorageResult<StoredCompleteness> {
    let history: StoredHistory = load_singleton(Singleton::History, database)?;
    let repair: StoredRepair = load_singleton(Singleton::Repair, database)?;
    let losses: RelayLosses = load_singleton(Singleton::RelayLosses, database)?;
    let restores: Restores = load_singleton(Singleton::Restores, database)?;
    let awaited_ids: BTreeSet<DeviceId> =
        load_singleton(Singleton::AwaitedConfirmations, database)?;
    let heads = if !history.has_heads {
        losses.convert_missing_heads()
    } else if !awaited_ids.is_empty() {
        Heads::Unconfirmed(awaited_ids)
    } else if load_singleton(Singleton::PartialHeads, database)? {
        Heads::Partial
    } else {
        Heads::Known
    };
    Ok(StoredCompleteness {
        is_epoch_assumed: None,
        heads,
        lost_history: history.lost_history_epoch.map(|epoch| LostHistory {
            epoch,
            cause: LossCause::Unrecorded,
        }),
        recovery: if repair.is_mailbox_lost {
            RecoveryState::Recovering
        } else if losses.has_noticed_loss || restores.own_id.is_some() {
            RecoveryState::PastLoss
        } else {
            RecoveryState::NoLoss
        },
        evidence: match (losses.has_complete_answer, losses.is_last_epoch) {
            (true, _) => Evidence::CompleteAnswer,
            (false, true) => Evidence::LastEpoch,
            (false, false) => Evidence::None,
        },
        generation: losses.generation,
        restore: restores.convert_state(),
        copy: match losses.should_check_entry {
            true => CopyState::EntryUnverified,
            false => CopyState::Settled,
        },
        instance_id: restores.instance_id,
    })
}

impl RelayLosses {
    fn convert_missing_heads(&self) -> Heads {
        let trust = match self.is_epoch_unproven {
            true => EpochTrust::Doubted,
            false => EpochTrust::Trusted,
        };
        match self.has_early_replay {
            true => Heads::Missing(trust, EarlyReplay::Started),
            false => Heads::Missing(trust, EarlyReplay::Due),
        }
    }
}

impl Restores {
    fn convert_state(&self) -> RestoreState {
        match (self.awaits_original, self.is_proven) {
            (true, true) => RestoreState::Proven,
            (true, false) => RestoreState::Assumed,
            (false, _) if self.is_unchecked => RestoreState::Unchecked,
            (false, _) => RestoreState::None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryStorage;
    use crate::base::database::Direction;
    use crate::completeness::{Completeness, WaitCause};

    fn create_database(has_heads: bool) -> Database<MemoryStorage> {
        let (mut database, mut history) = (
            Database::new(MemoryStorage::default()),
            StoredHistory::default(),
        );
        history.has_heads = has_heads;
        database.begin().unwrap();
        database.put(Singleton::History.into(), &history).unwrap();
        database
    }

    fn load_completeness(database: &mut Database) -> Completeness {
        let mut completeness = Completeness::default();
        database.converted_entries.clear();
        convert_entries(database).unwrap();
        completeness
            .transfer_state(database, Direction::Load)
            .unwrap();
        completeness
    }

    fn find_wait_cause(database: &mut Database) -> Option<WaitCause> {
        load_completeness(database).find_wait_cause(false)
    }

    #[test]
    fn continues_the_wait_for_missing_and_for_unconfirmed_heads() {
        assert_eq!(
            find_wait_cause(&mut create_database(false)),
            Some(WaitCause::History)
        );
        let database = &mut create_database(true);
        assert_eq!(find_wait_cause(database), None);

        let awaited_ids = BTreeSet::from([DeviceId([1; 16])]);
        database
            .put(Singleton::AwaitedConfirmations.into(), &awaited_ids)
            .unwrap();

        assert_eq!(find_wait_cause(database), Some(WaitCause::Upgrade));
    }

    #[test]
    fn continues_the_recovery_of_a_restored_device_and_does_not_return_to_it() {
        let (database, mut repair) = (&mut create_database(true), StoredRepair::default());
        repair.is_mailbox_lost = true;
        database.put(Singleton::Repair.into(), &repair).unwrap();
        let restores = Restores {
            awaits_original: true,
            is_proven: true,
            ..Restores::default()
        };
        database.put(Singleton::Restores.into(), &restores).unwrap();
        assert_eq!(find_wait_cause(database), Some(WaitCause::RelayDataLoss));
        let mut completeness = load_completeness(database);
        assert!(completeness.is_restore_proven());

        completeness.continue_as_copy();
        completeness
            .transfer_state(database, Direction::Save)
            .unwrap();

        assert_eq!(find_wait_cause(database), Some(WaitCause::History));
    }
}
