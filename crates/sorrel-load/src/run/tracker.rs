//! Turns one group's schedule and observations into latency samples, counts and a verdict.
//!
//! A latency runs from the scheduled send time and is never dropped for being slow. If the schedule
//! takes a device offline first, or the run ends, the sample is recorded at the age it has reached.

use std::{collections::VecDeque, sync::Arc, time::Instant};

use sorrel_workload::history::{GroupHistory, Observation, Verdict};

use super::recorder::{Record, Recorder};
use crate::report::{Counter, DeviceSample, Latency, SizeClass};

pub(super) struct GroupTracker {
    sink: Sink,
    history: GroupHistory<u16>,
    members: Vec<TrackedMember>,
}

struct Sink {
    recorder: Arc<Recorder>,
    group: u32,
    cohort_index: u16,
}

#[derive(Default)]
struct TrackedMember {
    is_member: bool,
    /// The schedule has it running and online.
    is_available: bool,
    catching_up_since: Option<Instant>,
    /// The blob whose confirmation an interruption lost, until the device is back.
    interrupted_seq: Option<u64>,
    recovering_since: Option<Instant>,
    scheduled_count: u64,
    sent_through: u64,
    delivered_through: u64,
    /// Blobs above `sent_through` and up to this one wait behind a refusal.
    refused_through: u64,
    refusing_recipients: Vec<u16>,
    /// Sampled blobs of this member, in order.
    awaited_confirms: VecDeque<AwaitedBlob>,
    /// Sampled blobs for this member, in schedule order.
    awaited_deliveries: VecDeque<AwaitedBlob>,
}

#[derive(Clone, Copy)]
struct AwaitedBlob {
    sender: u16,
    seq: u64,
    size_class: SizeClass,
    scheduled_at: Instant,
}

impl GroupTracker {
    pub fn new(recorder: Arc<Recorder>, group: u32, cohort_index: u16) -> Self {
        Self {
            sink: Sink {
                recorder,
                group,
                cohort_index,
            },
            history: GroupHistory::default(),
            members: Vec::new(),
        }
    }

    /// Adds an available device under the next index. It is no member until it has `Joined`.
    pub fn add_device(&mut self) {
        self.members.reserve_exact(1);
        self.members.push(TrackedMember {
            is_available: true,
            ..TrackedMember::default()
        });
    }

    pub fn is_member(&self, index: u16) -> bool {
        self.members[usize::from(index)].is_member
    }

    pub fn get_history(&self) -> &GroupHistory<u16> {
        &self.history
    }

    pub fn record_sync_start(&mut self, index: u16) {
        self.history.record_sync_start(index);
    }

    pub fn record_sync_end(&mut self, index: u16) {
        self.history.record_sync_end(index);
    }

    pub fn record_sample(&self, at: Instant, sample: DeviceSample) {
        self.sink.push_sample(at, sample);
    }

    /// Starts the clocks of the next blob of `sender`. Returns true if they are sampled.
    pub fn schedule_send(
        &mut self,
        sender: u16,
        payload_bytes: u32,
        scheduled_at: Instant,
    ) -> bool {
        let member = &mut self.members[usize::from(sender)];
        member.scheduled_count += 1;
        let size_class = SizeClass::from_payload_bytes(payload_bytes);
        let blob = AwaitedBlob {
            sender,
            seq: member.scheduled_count,
            size_class,
            scheduled_at,
        };
        let is_sampled = member.is_available && member.is_member;
        if member.refused_through > member.sent_through {
            member.refused_through = blob.seq;
            self.sink.push_count(scheduled_at, Counter::Refused, 1);
        } else if is_sampled {
            member.awaited_confirms.push_back(blob);
        }
        let refusing_recipients = member.refusing_recipients.clone();
        let mut copy_count = 0;
        for (index, recipient) in (0..).zip(&mut self.members) {
            if index != sender && recipient.is_member {
                copy_count += 1;
                if is_sampled && recipient.is_available && !refusing_recipients.contains(&index) {
                    recipient.awaited_deliveries.push_back(blob);
                }
            }
        }
        self.sink.push_count(scheduled_at, Counter::Sends, 1);
        self.sink
            .push_count(scheduled_at, Counter::PayloadBytes, payload_bytes.into());
        self.sink
            .push_count(scheduled_at, Counter::Copies, copy_count);
        let copy_bytes = copy_count * u64::from(payload_bytes);
        (self.sink).push_count(scheduled_at, Counter::CopyBytes, copy_bytes);
        is_sampled
    }

    /// Records that the schedule has `index` running and online from `at`, or not.
    pub fn set_available(&mut self, index: u16, is_available: bool, at: Instant) {
        let member = &mut self.members[usize::from(index)];
        if std::mem::replace(&mut member.is_available, is_available) == is_available {
            return;
        }
        if is_available {
            member.catching_up_since = Some(at);
            member.recovering_since = member.interrupted_seq.map(|_| at);
            return;
        }
        member.stop_clocks(&self.sink, at);
        // An unconfirmed copy now waits for the sender's return. A confirmed one does not.
        let sent_through = member.sent_through;
        for recipient in &mut self.members {
            recipient.awaited_deliveries.retain(|blob| {
                let is_blocked = blob.sender == index && blob.seq > sent_through;
                if is_blocked {
                    self.sink.push_latency(Latency::Deliver, blob, at);
                }
                !is_blocked
            });
        }
    }

    pub fn record_synced(&mut self, index: u16, now: Instant) {
        let member = &mut self.members[usize::from(index)];
        member.stop_catch_up_clock(&self.sink, now);
        member.check_recovery(&self.sink, now);
    }

    /// Records that `sender` lost its network while it uploaded its latest blob.
    pub fn record_interruption(&mut self, sender: u16, at: Instant) {
        let member = &mut self.members[usize::from(sender)];
        member.interrupted_seq = Some(member.scheduled_count);
        self.sink.push_count(at, Counter::InterruptedSends, 1);
    }

    /// Counts the unconfirmed blobs from `first_seq` on as refused, and stops sampling what the refusal holds up.
    pub fn record_refusal(&mut self, sender: u16, first_seq: u64, recipient: u16, now: Instant) {
        let member = &mut self.members[usize::from(sender)];
        let counted_through = member
            .refused_through
            .max(member.sent_through)
            .max(first_seq.saturating_sub(1));
        self.sink.push_count(
            now,
            Counter::Refused,
            member.scheduled_count.saturating_sub(counted_through),
        );
        member.refused_through = member.scheduled_count;
        member.awaited_confirms.retain(|blob| blob.seq < first_seq);
        if !member.refusing_recipients.contains(&recipient) {
            member.refusing_recipients.push(recipient);
        }
        if let Some(recipient) = self.members.get_mut(usize::from(recipient)) {
            recipient
                .awaited_deliveries
                .retain(|blob| blob.sender != sender || blob.seq < first_seq);
        }
    }

    pub fn record_observation(&mut self, observation: Observation<u16>, now: Instant) {
        self.history.record(observation);
        if self.sink.recorder.keeps_observations {
            let group = self.sink.group;
            self.sink
                .recorder
                .push_record(group, Record::Observation { group, observation });
        }
        match observation {
            Observation::Joined { device, .. } => {
                self.members[usize::from(device)].is_member = true
            }
            Observation::Removed { device } => self.members[usize::from(device)].is_member = false,
            Observation::Sent { sender, seq } => {
                self.members[usize::from(sender)].record_sent(&self.sink, seq, now)
            }
            Observation::Delivered { sender, seq } => {
                let member = &mut self.members[usize::from(sender)];
                self.sink.push_count(
                    now,
                    Counter::Acknowledged,
                    seq.saturating_sub(member.delivered_through),
                );
                member.delivered_through = member.delivered_through.max(seq);
            }
            Observation::Received {
                recipient,
                sender,
                seq,
                ..
            } => {
                self.sink.push_count(now, Counter::Received, 1);
                let awaited = &mut self.members[usize::from(recipient)].awaited_deliveries;
                let index = awaited
                    .iter()
                    .position(|blob| blob.sender == sender && blob.seq == seq);
                if let Some(blob) = index.and_then(|index| awaited.remove(index)) {
                    self.sink.push_latency(Latency::Deliver, &blob, now);
                }
            }
            Observation::Backfilled { .. } => self.sink.push_count(now, Counter::Received, 1),
            Observation::Queued { .. }
            | Observation::LossReported { .. }
            | Observation::Deferred { .. } => {}
        }
    }

    /// Stops all clocks. Undelivered blobs are violations only if the run `was_drained`.
    pub fn finish_run(&mut self, was_drained: bool, now: Instant) -> Verdict {
        for member in &mut self.members {
            member.stop_clocks(&self.sink, now);
        }
        self.label_examples(if was_drained {
            self.history.compute_final_verdict()
        } else {
            self.history.get_interim_verdict().clone()
        })
    }

    pub fn record_clock_advance(&mut self, member: u16) {
        self.history.record_clock_advance(member);
    }

    pub fn compute_loss_verdict(&self) -> Verdict {
        self.label_examples(self.history.compute_loss_verdict())
    }

    fn label_examples(&self, mut verdict: Verdict) -> Verdict {
        for example in &mut verdict.violation_examples {
            *example = format!("group {}: {example}", self.sink.group);
        }
        verdict
    }
}

impl TrackedMember {
    fn record_sent(&mut self, sink: &Sink, seq: u64, now: Instant) {
        sink.push_count(
            now,
            Counter::Confirmed,
            seq.saturating_sub(self.sent_through),
        );
        self.sent_through = self.sent_through.max(seq);
        while let Some(blob) = self.awaited_confirms.pop_front_if(|blob| blob.seq <= seq) {
            sink.push_latency(Latency::Confirm, &blob, now);
        }
        if self.sent_through >= self.refused_through {
            self.refusing_recipients.clear();
        }
        self.check_recovery(sink, now);
    }

    fn check_recovery(&mut self, sink: &Sink, now: Instant) {
        let is_sent = (self.interrupted_seq).is_some_and(|seq| seq <= self.sent_through);
        if is_sent && self.catching_up_since.is_none() {
            self.stop_recovery_clock(sink, now);
        }
    }

    fn stop_recovery_clock(&mut self, sink: &Sink, at: Instant) {
        if let Some(since) = self.recovering_since.take() {
            self.interrupted_seq = None;
            let sample =
                DeviceSample::Latency(Latency::Recovery, SizeClass::SmallBlobs, at - since);
            sink.push_sample(since, sample);
        }
    }

    fn stop_clocks(&mut self, sink: &Sink, at: Instant) {
        for blob in std::mem::take(&mut self.awaited_confirms) {
            sink.push_latency(Latency::Confirm, &blob, at);
        }
        for blob in std::mem::take(&mut self.awaited_deliveries) {
            sink.push_latency(Latency::Deliver, &blob, at);
        }
        self.stop_catch_up_clock(sink, at);
        self.stop_recovery_clock(sink, at);
    }

    fn stop_catch_up_clock(&mut self, sink: &Sink, at: Instant) {
        if let Some(since) = self.catching_up_since.take() {
            sink.push_sample(
                since,
                DeviceSample::Latency(Latency::CatchUp, SizeClass::SmallBlobs, at - since),
            );
        }
    }
}

impl Sink {
    fn push_sample(&self, at: Instant, sample: DeviceSample) {
        if !matches!(sample, DeviceSample::Count(_, 0)) {
            self.recorder.push_record(
                self.group,
                Record::Sample {
                    at,
                    cohort_index: self.cohort_index,
                    sample,
                },
            );
        }
    }

    fn push_count(&self, at: Instant, counter: Counter, increment: u64) {
        self.push_sample(at, DeviceSample::Count(counter, increment));
    }

    fn push_latency(&self, latency: Latency, blob: &AwaitedBlob, end: Instant) {
        let sample = DeviceSample::Latency(latency, blob.size_class, end - blob.scheduled_at);
        self.push_sample(blob.scheduled_at, sample);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use sorrel_workload::history::PayloadDigest;

    /// A group of three in which member 0 sends; times are milliseconds from `start`.
    struct Fixture {
        tracker: GroupTracker,
        start: Instant,
    }

    impl Fixture {
        fn new() -> Self {
            let start = Instant::now();
            let mut tracker = GroupTracker::new(Arc::new(Recorder::new(false)), 0, 0);
            for device in 0..3 {
                tracker.add_device();
                tracker.record_observation(
                    Observation::Joined {
                        device,
                        is_owed_history: true,
                    },
                    start,
                );
            }
            Self { tracker, start }
        }

        fn get_instant(&self, at_ms: u64) -> Instant {
            self.start + Duration::from_millis(at_ms)
        }

        fn send_blob(&mut self, seq: u64, at_ms: u64) {
            self.tracker.schedule_send(0, 1, self.get_instant(at_ms));
            self.observe(
                Observation::Queued {
                    sender: 0,
                    seq,
                    digest: PayloadDigest::compute(b""),
                },
                at_ms + 2,
            );
        }

        fn receive_blob(&mut self, recipient: u16, seq: u64, at_ms: u64) {
            self.observe(
                Observation::Received {
                    recipient,
                    sender: 0,
                    seq,
                    digest: PayloadDigest::compute(b""),
                },
                at_ms,
            );
        }

        fn observe(&mut self, observation: Observation<u16>, at_ms: u64) {
            self.tracker
                .record_observation(observation, self.get_instant(at_ms));
        }

        /// Ends the run at 1,000 ms; returns the confirm samples, the delivery samples and the refused count.
        fn finish_run(mut self) -> (Vec<u128>, Vec<u128>, u64) {
            self.tracker.finish_run(false, self.get_instant(1_000));
            let (mut confirms, mut deliveries, mut refused_count) = (Vec::new(), Vec::new(), 0);
            for record in self.tracker.sink.recorder.take_records() {
                let Record::Sample { sample, .. } = record else {
                    continue;
                };
                match sample {
                    DeviceSample::Latency(Latency::Confirm, _, duration) => {
                        confirms.push(duration.as_millis())
                    }
                    DeviceSample::Latency(Latency::Deliver, _, duration) => {
                        deliveries.push(duration.as_millis())
                    }
                    DeviceSample::Count(Counter::Refused, count) => refused_count += count,
                    _ => {}
                }
            }
            (confirms, deliveries, refused_count)
        }
    }

    #[test]
    fn measures_from_scheduled_time_and_counts_unfinished_blobs_at_full_age() {
        let mut fixture = Fixture::new();
        fixture.send_blob(1, 100);
        fixture.observe(Observation::Sent { sender: 0, seq: 1 }, 110);
        fixture.receive_blob(1, 1, 120);
        fixture.send_blob(2, 400);
        assert_eq!(
            fixture.finish_run(),
            (vec![10, 600], vec![20, 600, 900, 600], 0)
        );
    }

    #[test]
    fn samples_only_devices_that_the_schedule_has_online() {
        let mut fixture = Fixture::new();
        fixture
            .tracker
            .set_available(2, false, fixture.get_instant(0));
        fixture.send_blob(1, 100);
        fixture
            .tracker
            .set_available(0, false, fixture.get_instant(130));
        fixture.send_blob(2, 200);
        assert_eq!(fixture.finish_run(), (vec![30], vec![30], 0));
    }

    #[test]
    fn keeps_sampling_confirmed_blob_after_sender_goes_offline() {
        let mut fixture = Fixture::new();
        fixture.send_blob(1, 100);
        fixture.observe(Observation::Sent { sender: 0, seq: 1 }, 110);
        fixture
            .tracker
            .set_available(0, false, fixture.get_instant(130));
        assert_eq!(fixture.finish_run(), (vec![10], vec![900, 900], 0));
    }

    #[test]
    fn ends_recovery_when_device_is_synced_and_interrupted_blob_is_sent() {
        for (synced_at_ms, sent_at_ms) in [(530, 570), (570, 530)] {
            let mut fixture = Fixture::new();
            let (interrupted_at, returned_at) =
                (fixture.get_instant(100), fixture.get_instant(500));
            fixture.tracker.set_available(0, false, interrupted_at);
            fixture.send_blob(1, 100);
            fixture.tracker.record_interruption(0, interrupted_at);
            fixture.tracker.set_available(0, true, returned_at);
            for at_ms in [530, 570] {
                if at_ms == synced_at_ms {
                    fixture.tracker.record_synced(0, fixture.get_instant(at_ms));
                } else {
                    fixture.observe(Observation::Sent { sender: 0, seq: 1 }, sent_at_ms);
                }
            }
            let records = fixture.tracker.sink.recorder.take_records();
            let recoveries = records.filter_map(|record| match record {
                Record::Sample {
                    sample: DeviceSample::Latency(Latency::Recovery, _, duration),
                    ..
                } => Some(duration.as_millis()),
                _ => None,
            });
            assert_eq!(recoveries.collect::<Vec<_>>(), [70]);
        }
    }

    #[test]
    fn counts_refused_blobs_once_and_samples_other_recipients() {
        let mut fixture = Fixture::new();
        fixture.send_blob(1, 100);
        fixture
            .tracker
            .record_refusal(0, 1, 2, fixture.get_instant(110));
        fixture.send_blob(2, 200);
        fixture
            .tracker
            .record_refusal(0, 1, 2, fixture.get_instant(210));
        fixture.receive_blob(1, 1, 220);
        fixture.receive_blob(1, 2, 220);
        fixture.observe(Observation::Sent { sender: 0, seq: 2 }, 500);
        fixture.send_blob(3, 990);
        assert_eq!(fixture.finish_run(), (vec![10], vec![120, 20, 10, 10], 2));
    }
}
