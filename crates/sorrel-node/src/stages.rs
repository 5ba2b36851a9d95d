//! Where the node's thread spends its time, and how long messages wait in each stage of a tick.
//!
//! Waits are recorded once per batch, as the batch's mean with its size as the weight. So the sums are
//! exact, and the clock is not read per message.

use std::collections::VecDeque;
use std::time::Duration;

use sorrel_relay::message::PeerMessage;
use sorrel_relay::{Action, DurationHistogram, GatewayEvent};
use sorrel_store::LogPosition;

/// While the disk stalls, further commits are not timed.
const MAX_OPEN_COMMIT_COUNT: usize = 64;

/// Totals since the process started. The help texts in [`crate::metrics`] describe the fields.
#[derive(Debug, Clone, Default)]
pub struct StageTimings {
    /// Indexed by [`ThreadState`].
    pub state_times: [Duration; ThreadState::Idle as usize + 1],
    pub cpu_time: Duration,
    pub ticks: DurationHistogram,
    pub input_ages: DurationHistogram,
    pub commit_waits: DurationHistogram,
    pub commits: DurationHistogram,
    pub request_waits: DurationHistogram,
    pub vote_waits: DurationHistogram,
    pub answer_waits: DurationHistogram,
}

#[derive(Debug, Clone, Copy)]
pub enum ThreadState {
    Computing,
    /// It sleeps for the rest of a tick.
    Sleeping,
    AwaitingCommit,
    /// It polls its sockets, which blocks only if none has input.
    Idle,
}

#[derive(Default)]
pub struct StageTimer {
    pub timings: StageTimings,
    state_started_at: Duration,
    polled_at: Duration,
    /// The estimated mean arrival time of the inputs of the last poll.
    arrived_at: Duration,
    uncommitted_answers: Batch,
    /// The position, start time and number of answers of each commit.
    open_commits: VecDeque<(LogPosition, Duration, u32)>,
    requests: Batch,
    votes: Batch,
    answers: Batch,
}

/// Messages that entered a stage at different times, and leave it together.
#[derive(Default)]
struct Batch {
    message_count: u32,
    entry_time_sum: Duration,
}

impl StageTimer {
    /// Records that the thread was in `state` from the previous call until `now`, and returns that time.
    pub fn finish_state(&mut self, state: ThreadState, now: Duration) -> Duration {
        let duration = now - std::mem::replace(&mut self.state_started_at, now);
        self.timings.state_times[state as usize] += duration;
        duration
    }

    /// Ends [`ThreadState::Idle`]. Inputs are assumed to arrive evenly between two polls.
    pub fn finish_poll(&mut self, now: Duration) {
        let unpolled_duration = self.state_started_at - std::mem::replace(&mut self.polled_at, now);
        let poll_duration = self.finish_state(ThreadState::Idle, now);
        self.arrived_at = match poll_duration < unpolled_duration {
            true => now - unpolled_duration / 2,
            false => now,
        };
    }

    /// Records that the node has handled `input_count` inputs, and `deferred_count` more answers need a commit.
    pub fn record_inputs(&mut self, now: Duration, input_count: usize, deferred_count: usize) {
        let age = now.saturating_sub(self.arrived_at);
        (self.timings.input_ages).record_durations(age, input_count as u32);
        (self.uncommitted_answers).add_messages(now, deferred_count as u32);
    }

    #[inline]
    pub fn record_action(&mut self, now: Duration, action: &Action) {
        let batch = match action {
            Action::Send(_, PeerMessage::Write { .. }) => &mut self.requests,
            Action::Send(_, PeerMessage::Vote { .. }) => &mut self.votes,
            Action::Gateway(_, GatewayEvent::Response(..)) => &mut self.answers,
            _ => return,
        };
        batch.add_messages(now, 1);
    }

    /// Records that a commit up to `position` has started.
    pub fn start_commit(&mut self, now: Duration, position: LogPosition) {
        let answer_count = (self.uncommitted_answers).finish(now, &mut self.timings.commit_waits);
        if answer_count > 0 && self.open_commits.len() < MAX_OPEN_COMMIT_COUNT {
            self.open_commits.push_back((position, now, answer_count));
        }
    }

    pub fn finish_commits(&mut self, now: Duration, durable_position: LogPosition) {
        while let Some((_, started_at, answer_count)) =
            (self.open_commits).pop_front_if(|(position, ..)| *position <= durable_position)
        {
            (self.timings.commits).record_durations(now - started_at, answer_count);
        }
    }

    /// Records that the peer links were written at about `now`.
    pub fn record_peer_write(&mut self, now: Duration) {
        self.requests.finish(now, &mut self.timings.request_waits);
        self.votes.finish(now, &mut self.timings.vote_waits);
    }

    /// Records that the gateways' links were written at about `now`.
    pub fn record_gateway_write(&mut self, now: Duration) {
        self.answers.finish(now, &mut self.timings.answer_waits);
    }
}

impl Batch {
    fn add_messages(&mut self, now: Duration, message_count: u32) {
        self.message_count += message_count;
        self.entry_time_sum += now * message_count;
    }

    /// Records the waits until `now`, empties the batch and returns its number of messages.
    fn finish(&mut self, now: Duration, waits: &mut DurationHistogram) -> u32 {
        let batch = std::mem::take(self);
        if let Some(entered_at) = batch.entry_time_sum.checked_div(batch.message_count) {
            waits.record_durations(now.saturating_sub(entered_at), batch.message_count);
        }
        batch.message_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stages_of_an_answer_add_up_to_its_wait() {
        let (mut timer, at) = (StageTimer::default(), Duration::from_millis);
        timer.finish_state(ThreadState::Sleeping, at(4));
        timer.finish_poll(at(4));
        timer.record_inputs(at(4), 2, 1);
        timer.record_inputs(at(6), 1, 1);
        timer.start_commit(at(7), LogPosition(2));
        timer.finish_commits(at(8), LogPosition(1));
        timer.finish_commits(at(10), LogPosition(2));

        let timings = &timer.timings;
        assert_eq!(timings.input_ages.sum, at(2 + 2 + 4));
        assert_eq!(timings.commit_waits.sum, at(3 + 1));
        assert_eq!(timings.commits.sum, at(3 + 3));
    }

    #[test]
    fn input_that_ends_a_blocking_poll_has_no_age() {
        let (mut timer, at) = (StageTimer::default(), Duration::from_millis);
        timer.finish_state(ThreadState::Sleeping, at(1));
        timer.finish_poll(at(50));
        timer.record_inputs(at(50), 1, 0);
        assert_eq!(timer.timings.input_ages.sum, Duration::ZERO);
        assert_eq!(timer.timings.state_times.iter().sum::<Duration>(), at(50));
    }
}
