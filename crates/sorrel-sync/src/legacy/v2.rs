//! Decodes the statuses of releases 0.2.0 and 0.3.0, which wait in mailboxes for months.
//!
//! Their fields are positional, and each one that 0.3.0 has added is a reserved value of an earlier one.
//!
//! | Field | Encoded as |
//! |---|---|
//! | [`Inventory::heads`], [`Inventory::requests_heads`] | `has_heads`, and high values of `lost_history_epoch` |
//! | [`Inventory::recovery`] | The hash of a last entry of `unapplied`, with sequence number 0 |
//! | [`Status::is_handing_over`], `lost_seq` of a summary | A lag for the sender itself |
//! | [`ShareRequest::ResidueCheck`] | An empty range |

use serde::{Deserialize, Serialize};
use sorrel_wire::codec;
use sorrel_wire::loss::LossGeneration;
use sorrel_wire::notifier::WakeTicket;

use crate::base::identity::{DeviceId, PublicIdentity};
use crate::base::record::RecordId;
use crate::message::LinkSummary;
use crate::message::LossCause;
use crate::message::{
    HeadsState, Inventory, LostHistory, RecoveryTrailer, RepairAnswer, RepairRequest, Report,
    ShareBatch, ShareRequest, Status,
};

// Values of `lost_history_epoch` without `has_heads`.
const UNCONFIRMED: u64 = 1 << 63;
const UNCONFIRMED_DIRECT: u64 = UNCONFIRMED + 1;
const RECOVERING: u64 = u64::MAX;
const RECOVERING_WITH_FORMER_MEMBERS: u64 = RECOVERING - 1;

/// Release 0.3.0 listed it in `copied_ids` once a member had skipped history.
const SKIPPED_HISTORY_ID: DeviceId = DeviceId([0; 16]);

#[derive(Serialize, Deserialize)]
pub(crate) struct EncodedStatus {
    counter: u64,
    is_poll: bool,
    is_listening: bool,
    report: Report,
    inventory: Option<EncodedInventory>,
    link: LinkSummary,
    repair_request: Option<RepairRequest>,
    repair_answer: Option<RepairAnswer>,
    share_request: Option<ShareRequest>,
    shares: Option<ShareBatch>,
}

#[derive(Serialize, Deserialize)]
struct EncodedInventory {
    has_heads: bool,
    lost_history_epoch: Option<u64>,
    copied_ids: Vec<DeviceId>,
    unapplied: Vec<RecordId>,
    former_public_identities: Vec<PublicIdentity>,
    wake_ticket: Option<WakeTicket>,
}

/// It takes at most 24 of the 32 bytes of a hash.
#[derive(Serialize, Deserialize)]
pub(crate) struct EncodedTrailer {
    generation: Option<LossGeneration>,
    restore_id: Option<u64>,
    awaits_original: bool,
    is_forked: bool,
}

/// `find_sender_index` returns the index of the sender among the members of an epoch.
pub(crate) fn decode_status(
    bytes: &[u8],
    find_sender_index: impl FnOnce(u64) -> Option<usize>,
) -> Option<Status> {
    let mut status: EncodedStatus = codec::decode(bytes).ok()?;
    let is_handing_over = find_sender_index(status.report.epoch)
        .is_some_and(|index| take_sender_lags(&mut status.report, index));
    Some(Status {
        counter: status.counter,
        is_poll: status.is_poll,
        is_listening: status.is_listening,
        is_handing_over,
        report: status.report,
        inventory: status.inventory.map(decode_inventory),
        link: status.link,
        repair_request: status.repair_request,
        repair_answer: status.repair_answer,
        share_request: status.share_request,
        shares: status.shares,
        deletion_digests: None,
    })
}

/// Returns `is_handing_over`. The sender's acknowledged watermark is `lost_seq`. Its released one is the head
/// if it hands over, and otherwise 0.
fn take_sender_lags(report: &mut Report, sender_index: usize) -> bool {
    let mut is_handing_over = false;
    for summary in &mut report.summaries {
        let Some(lags) = &mut summary.lags else {
            continue;
        };
        for lag in lags.extract_if(.., |lag| lag.member_index == sender_index) {
            summary.lost_seq = (summary.head.position.seq).saturating_sub(lag.unacknowledged_count);
            is_handing_over |= lag.unreleased_count == 0;
        }
    }
    is_handing_over
}

fn decode_inventory(mut inventory: EncodedInventory) -> Inventory {
    let trailer_id = inventory.unapplied.pop_if(|id| id.position.seq == 0);
    let (recovery, cause) = (trailer_id.and_then(decode_trailer), LossCause::Unrecorded);
    let heads = match (inventory.has_heads, inventory.lost_history_epoch) {
        (true, epoch) => HeadsState::Complete {
            lost_history: epoch.map(|epoch| LostHistory { epoch, cause }),
        },
        (false, Some(RECOVERING | RECOVERING_WITH_FORMER_MEMBERS)) => HeadsState::Recovering,
        (false, Some(UNCONFIRMED_DIRECT)) => HeadsState::Unconfirmed { is_direct: true },
        (false, Some(UNCONFIRMED)) => HeadsState::Unconfirmed { is_direct: false },
        (false, _) => HeadsState::Missing,
    };
    (inventory.copied_ids).retain(|&id| id != SKIPPED_HISTORY_ID);
    Inventory {
        heads,
        requests_heads: !inventory.has_heads,
        recovery,
        predecessors: Vec::new(),
        copied_ids: inventory.copied_ids,
        unapplied: inventory.unapplied,
        former_public_identities: inventory.former_public_identities,
        wake_ticket: inventory.wake_ticket,
        preceding_ids: None,
        is_pushing: None,
    }
}

fn decode_trailer(id: RecordId) -> Option<RecoveryTrailer> {
    let trailer: EncodedTrailer = codec::decode_next(&mut &id.position.hash.0[..]).ok()?;
    Some(RecoveryTrailer {
        generation: trailer.generation,
        has_copy: trailer.restore_id.is_some(),
        awaits_original: trailer.awaits_original,
        is_forked: trailer.is_forked,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::record::Position;
    use crate::message::{BranchSummary, Lag};

    const SENDER_INDEX: usize = 1;

    fn create_id(author_byte: u8, seq: u64, hash_prefix: &[u8]) -> RecordId {
        let mut position = Position {
            seq,
            ..Position::default()
        };
        position.hash.0[..hash_prefix.len()].copy_from_slice(hash_prefix);
        let author = DeviceId([author_byte; 16]);
        RecordId { author, position }
    }

    /// Decodes a full status with the head 10.
    fn decode_fields(
        (has_heads, lost_history_epoch): (bool, Option<u64>),
        unapplied: &[RecordId],
        lags: &[(usize, u64, u64)],
    ) -> Status {
        let lags = lags.iter().map(|&(index, unacknowledged, unreleased)| Lag {
            member_index: index,
            unacknowledged_count: unacknowledged,
            unreleased_count: unreleased,
        });
        let bytes = codec::encode(&EncodedStatus {
            counter: 1,
            is_poll: false,
            is_listening: false,
            report: Report {
                epoch: 2,
                seen_counter: 3,
                summaries: vec![BranchSummary {
                    lags: Some(lags.collect()),
                    ..BranchSummary::from_head(create_id(1, 10, &[]))
                }],
            },
            inventory: Some(EncodedInventory {
                has_heads,
                lost_history_epoch,
                copied_ids: Vec::new(),
                unapplied: unapplied.to_vec(),
                former_public_identities: Vec::new(),
                wake_ticket: None,
            }),
            link: LinkSummary::default(),
            repair_request: None,
            repair_answer: None,
            share_request: None,
            shares: None,
        });
        assert!(!Status::is_tagged(&bytes));
        decode_status(&bytes, |_| Some(SENDER_INDEX)).unwrap()
    }

    #[test]
    fn decodes_each_released_heads_state() {
        let lost_history = Some(LostHistory {
            epoch: 7,
            cause: LossCause::Unrecorded,
        });
        for (fields, expected_state) in [
            ((true, Some(7)), HeadsState::Complete { lost_history }),
            ((false, None), HeadsState::Missing),
            ((false, Some(u64::MAX)), HeadsState::Recovering),
            (
                (false, Some(0x8000_0000_0000_0000)),
                HeadsState::Unconfirmed { is_direct: false },
            ),
            (
                (false, Some(0x8000_0000_0000_0001)),
                HeadsState::Unconfirmed { is_direct: true },
            ),
        ] {
            let inventory = decode_fields(fields, &[], &[]).inventory.unwrap();
            assert_eq!(inventory.heads, expected_state);
        }
    }

    #[test]
    fn separates_the_trailer_from_the_gaps() {
        let (gap_id, trailer_id) = (create_id(1, 12, &[]), create_id(0, 0, &[0, 0, 1, 0]));

        let [without_trailer, with_trailer] = [&[gap_id][..], &[gap_id, trailer_id]]
            .map(|ids| decode_fields((true, None), ids, &[]).inventory.unwrap());

        assert!(without_trailer.recovery.is_none());
        let trailer = with_trailer.recovery.unwrap();
        assert!(trailer.awaits_original && !trailer.is_forked);
        assert_eq!(without_trailer.unapplied, [gap_id]);
        assert_eq!(with_trailer.unapplied, [gap_id]);
    }

    #[test]
    fn separates_the_loss_and_the_handover_from_the_lags() {
        for (unreleased_count, is_handing_over) in [(10, false), (0, true)] {
            let lags = [(0, 1, 0), (SENDER_INDEX, 6, unreleased_count), (2, 2, 0)];

            let status = decode_fields((true, None), &[], &lags);

            let summary = &status.report.summaries[0];
            let indexes = summary.lags.iter().flatten().map(|lag| lag.member_index);
            assert!(indexes.eq([0, 2]));
            assert_eq!(summary.lost_seq, 4);
            assert_eq!(status.is_handing_over, is_handing_over);
        }
    }
}
