//! A replica's part in the single-decree Paxos of one slot.

use serde::{Deserialize, Serialize};
use sorrel_wire::slot::SlotValue;

use crate::message::{Ballot, SlotOperation, SlotVote};

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Acceptor {
    Undecided {
        /// At least the ballot of `accepted`.
        promised: Ballot,
        accepted: Option<(Ballot, SlotValue)>,
    },
    /// A majority has accepted this value in one round. It needs no ballot, so a slot at rest does
    /// not show how often it was claimed or read.
    Chosen(SlotValue),
}

impl Acceptor {
    /// Applies `operation` to `state`. Returns `None` for an operation that only coordinators take.
    pub fn compute_vote(state: &mut Option<Self>, operation: &SlotOperation) -> Option<SlotVote> {
        let (promised, accepted) = match state {
            Some(Self::Chosen(value)) => return Some(SlotVote::Chosen(value.clone())),
            Some(Self::Undecided { promised, accepted }) => (*promised, accepted.clone()),
            None => (Ballot::default(), None),
        };
        Some(match operation {
            SlotOperation::Claim(_) => return None,
            SlotOperation::Read => SlotVote::Granted(accepted),
            // Also if a merge has brought this very value: that was no vote.
            SlotOperation::Prepare(ballot) | SlotOperation::Accept(ballot, _)
                if *ballot < promised =>
            {
                SlotVote::Rejected(promised)
            }
            &SlotOperation::Prepare(promised) => {
                let vote = SlotVote::Granted(accepted.clone());
                *state = Some(Self::Undecided { promised, accepted });
                vote
            }
            &SlotOperation::Accept(promised, ref value) => {
                let accepted = Some((promised, value.clone()));
                *state = Some(Self::Undecided { promised, accepted });
                SlotVote::Granted(None)
            }
            SlotOperation::Commit(value) => {
                *state = Some(Self::Chosen(value.clone()));
                SlotVote::Granted(None)
            }
        })
    }

    /// Returns the highest promise and the highest accepted value of both.
    pub fn merge(self, other: Self) -> Self {
        match (self, other) {
            (
                Self::Undecided { promised, accepted },
                Self::Undecided {
                    promised: other_promised,
                    accepted: other_accepted,
                },
            ) => Self::Undecided {
                promised: promised.max(other_promised),
                accepted: accepted.max(other_accepted),
            },
            // Chosen values differ only after a majority has lost its data. They converge too.
            (left, right) => left.max(right),
        }
    }
}
