//! A coordinator's part in the single-decree Paxos of one slot: which phase follows which votes.

use std::time::Duration;

use rand::{Rng, RngExt};
use sorrel_wire::slot::SlotValue;

use crate::message::{Ballot, SlotOperation, SlotVote};

/// A first ballot is uniform in this many bits, and a retry exceeds the highest known one by up to
/// `INCREMENT_BITS`. So ballots are unique, and a stored one does not show the number of rounds.
const FIRST_BALLOT_BITS: u32 = 127;
const INCREMENT_BITS: u32 = 96;

/// After each rejection but the first, the random delay's upper bound grows by this much.
const BACKOFF_STEP: Duration = Duration::from_millis(200);

/// One claim or read of a slot.
pub struct Proposer {
    /// `None` for a read.
    own_value: Option<SlotValue>,
    highest_ballot: Option<Ballot>,
    rejection_count: u32,
    /// Set once the current phase is rejected.
    retry_at: Option<Duration>,
}

pub enum Step {
    Wait,
    /// The next phase. No earlier vote counts in it.
    Send(SlotOperation),
    Answer(Option<SlotValue>),
    /// This round has chosen the value.
    Commit(SlotValue),
}

impl Proposer {
    /// Returns a proposer and its first phase.
    pub fn start(request: &SlotOperation, rng: &mut impl Rng) -> (Self, SlotOperation) {
        let mut proposer = Self {
            own_value: None,
            highest_ballot: None,
            rejection_count: 0,
            retry_at: None,
        };
        let SlotOperation::Claim(value) = request else {
            return (proposer, SlotOperation::Read);
        };
        proposer.own_value = Some(value.clone());
        let phase = proposer.start_round(rng);
        (proposer, phase)
    }

    /// Returns the first phase of a round with a new ballot.
    pub fn start_round(&mut self, rng: &mut impl Rng) -> SlotOperation {
        let number = match self.highest_ballot {
            None => rng.random_range(..1 << FIRST_BALLOT_BITS),
            Some(Ballot(bytes)) => {
                u128::from_be_bytes(bytes).saturating_add(rng.random_range(1..1 << INCREMENT_BITS))
            }
        };
        let ballot = Ballot(number.to_be_bytes());
        (self.highest_ballot, self.retry_at) = (Some(ballot), None);
        SlotOperation::Prepare(ballot)
    }

    /// Evaluates the `votes` of distinct replicas on `phase`, all from one shard epoch.
    pub fn select_step<'a>(
        &mut self,
        phase: &SlotOperation,
        votes: impl Iterator<Item = &'a SlotVote>,
        quorum_size: usize,
        now: Duration,
        rng: &mut impl Rng,
    ) -> Step {
        let (mut granted_count, mut rejected_count) = (0, 0);
        let mut highest_accepted = None;
        for vote in votes {
            match vote {
                SlotVote::Chosen(value) => return Step::Answer(Some(value.clone())),
                SlotVote::Granted(accepted) => {
                    granted_count += 1;
                    highest_accepted = highest_accepted.max(accepted.as_ref());
                }
                SlotVote::Rejected(promised) => {
                    rejected_count += 1;
                    self.highest_ballot = self.highest_ballot.max(Some(*promised));
                }
            }
        }
        if granted_count >= quorum_size {
            self.retry_at = None;
            self.finish_phase(phase, highest_accepted, rng)
        } else if granted_count + rejected_count >= quorum_size && self.is_retry_due(now, rng) {
            Step::Send(self.start_round(rng))
        } else {
            Step::Wait
        }
    }

    fn finish_phase(
        &mut self,
        phase: &SlotOperation,
        accepted: Option<&(Ballot, SlotValue)>,
        rng: &mut impl Rng,
    ) -> Step {
        let value = (accepted.map(|(_, value)| value)).or(self.own_value.as_ref());
        match (phase, value) {
            (SlotOperation::Accept(_, value), _) => Step::Commit(value.clone()),
            (_, None) => Step::Answer(None),
            (SlotOperation::Prepare(ballot), Some(value)) => {
                Step::Send(SlotOperation::Accept(*ballot, value.clone()))
            }
            // Repair copies accepted values, so even one that a majority has may not be chosen.
            (_, Some(_)) => {
                self.highest_ballot = accepted.map(|(ballot, _)| *ballot);
                Step::Send(self.start_round(rng))
            }
        }
    }

    /// The first retry is immediate, because a random ballot is often below an abandoned promise.
    fn is_retry_due(&mut self, now: Duration, rng: &mut impl Rng) -> bool {
        let retry_at = self.retry_at.get_or_insert_with(|| {
            let max_delay = BACKOFF_STEP * self.rejection_count;
            self.rejection_count += 1;
            now + max_delay.mul_f64(rng.random())
        });
        now >= *retry_at
    }
}
