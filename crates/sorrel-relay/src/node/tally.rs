//! Turns the votes on one write into its response.

use sorrel_store::EntryState;
use sorrel_wire::ReaderToken;
use sorrel_wire::mailbox::{CellState, WriteResponse};

use crate::message::{Operation, Vote};

/// Returns false if [`count_votes`] has no response for any subset of `votes`.
pub fn may_decide<'a>(votes: impl Iterator<Item = &'a Vote>, quorum_size: usize) -> bool {
    let weigh_vote = |vote: &Vote| match vote {
        Vote::Sealed => quorum_size,
        _ => usize::from(!vote.is_transient()),
    };
    votes.map(weigh_vote).sum::<usize>() >= quorum_size
}

/// Returns the response so far, and whether further votes cannot improve it. `votes` are those of
/// distinct replicas in one shard epoch.
pub fn count_votes<'a>(
    operation: &Operation,
    votes: impl Iterator<Item = &'a Vote> + Clone,
    quorum_size: usize,
) -> Option<(WriteResponse, bool)> {
    let count_matches = |is_match: fn(&&Vote) -> bool| votes.clone().filter(is_match).count();
    let is_seal = matches!(operation, Operation::Seal);
    if count_matches(|vote| matches!(vote, Vote::Sealed)) >= if is_seal { quorum_size } else { 1 } {
        return Some((WriteResponse::Sealed, true));
    }
    if count_matches(|vote| !vote.is_transient()) < quorum_size {
        return None;
    }
    match operation {
        Operation::Probe(cell_ids) => {
            let (states, is_final) = count_state_votes(votes, cell_ids.len(), quorum_size);
            Some((WriteResponse::Probed(states), is_final))
        }
        Operation::Inspect(cell_ids) => {
            let has_token = (votes.clone()).any(|vote| {
                matches!(
                    vote,
                    Vote::Inspected {
                        has_token: true,
                        ..
                    }
                )
            });
            let (states, is_final) = count_state_votes(votes, cell_ids.len(), quorum_size);
            Some((WriteResponse::Inspected { states, has_token }, is_final))
        }
        Operation::ReadMarkers { .. } => Some((WriteResponse::Markers(merge_markers(votes)), true)),
        Operation::MarkedAppend { .. } => match count_update_votes(votes.clone(), quorum_size)? {
            (WriteResponse::Confirmed { is_under_pressure }, is_final) => {
                let markers = merge_markers(votes);
                Some((
                    WriteResponse::Marked {
                        is_under_pressure,
                        markers,
                    },
                    is_final,
                ))
            }
            refusal => Some(refusal),
        },
        _ => count_update_votes(votes, quorum_size),
    }
}

fn count_update_votes<'a>(
    votes: impl Iterator<Item = &'a Vote>,
    quorum_size: usize,
) -> Option<(WriteResponse, bool)> {
    let (mut stored_count, mut refused_count) = (0, 0);
    let mut is_under_pressure = false;
    let mut refusal = None;
    for vote in votes {
        match *vote {
            Vote::Stored {
                is_under_pressure: is_replica_under_pressure,
            }
            | Vote::Marked {
                is_under_pressure: is_replica_under_pressure,
                ..
            } => {
                stored_count += 1;
                is_under_pressure |= is_replica_under_pressure;
            }
            Vote::Refused(reason) => {
                refused_count += 1;
                is_under_pressure = true;
                refusal = Some(reason);
            }
            _ => {}
        }
    }
    if stored_count >= quorum_size {
        return Some((WriteResponse::Confirmed { is_under_pressure }, true));
    }
    Some((
        WriteResponse::Refused(refusal?),
        refused_count >= quorum_size,
    ))
}

fn count_state_votes<'a>(
    votes: impl Iterator<Item = &'a Vote> + Clone,
    cell_count: usize,
    quorum_size: usize,
) -> (Vec<CellState>, bool) {
    let mut is_final = true;
    let states = (0..cell_count).map(|index| {
        let count_state = |state| {
            let is_match = |vote: &&Vote| match vote {
                Vote::Probed(states) | Vote::Inspected { states, .. } => {
                    states.get(index) == Some(&state)
                }
                _ => false,
            };
            votes.clone().filter(is_match).count()
        };
        // A tombstone on a minority is not enough: a read could miss both it and its ack's token.
        let tombstone_count = count_state(EntryState::Tombstone);
        if tombstone_count + count_state(EntryState::Live) < quorum_size {
            is_final &= count_state(EntryState::Absent) >= quorum_size;
            CellState::Unknown
        } else if tombstone_count > 0 {
            CellState::Removed
        } else {
            CellState::Stored
        }
    });
    (states.collect(), is_final)
}

fn merge_markers<'a>(votes: impl Iterator<Item = &'a Vote>) -> Vec<ReaderToken> {
    let mut union = Vec::new();
    for vote in votes {
        if let Vote::Marked { markers, .. } | Vote::Markers(markers) = vote {
            union.extend(markers);
        }
    }
    union.sort_unstable();
    union.dedup();
    union
}
