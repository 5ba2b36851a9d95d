//! Decides when each endpoint gets a push. It reads no clock and does no I/O.
//!
//! A request for a quiet endpoint is pushed at once. Later ones wait until they pause, and share one
//! push. Every accepted request is followed by a push that starts after it, so a blob that has just
//! missed the woken device's sync wakes it again.

use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant};

use crate::config::Limits;

/// A push that has failed this often is dropped. The delays between the attempts add up to at least 6 minutes.
const MAX_ATTEMPT_COUNT: u32 = 6;

/// The longest `Retry-After` that is honored.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(15 * 60);

/// For this long, requests for an endpoint that its service has declared gone are rejected.
const GONE_DURATION: Duration = Duration::from_secs(60 * 60);

/// A hash of an endpoint.
pub(crate) type EndpointKey = [u8; 16];

/// `Target` is what a push needs. It is held only while the push waits.
pub(crate) struct Scheduler<Target> {
    limits: Limits,
    endpoints: HashMap<EndpointKey, Endpoint<Target>>,
    /// Has each endpoint without an open push: when its push is due, or it can be forgotten.
    deadlines: BTreeSet<(Instant, EndpointKey)>,
    queued_count: usize,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Admission {
    Queued,
    /// It shares a push that was waiting.
    Coalesced,
    Gone,
    Full,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum PushResult {
    Accepted,
    /// The endpoint no longer exists.
    Gone,
    /// As `Gone`, but the cause may be the notifier's settings, such as the wrong environment.
    InvalidToken,
    /// As `Gone`, but a proxy in front of the service answers so too. Only the last attempt decides.
    NotFound,
    /// Repeating the push would not help.
    Rejected,
    /// With the least delay before the next attempt.
    Retry(Duration),
    /// With the least delay before this push is repeated. A new request does not wait for it.
    RetryUnlessReplaced(Duration),
}

impl PushResult {
    /// Limits its delay to [`MAX_RETRY_DELAY`], and multiplies that by `factor`.
    pub fn scale_delay(self, factor: f64) -> Self {
        let scale = |delay: Duration| delay.min(MAX_RETRY_DELAY).mul_f64(factor);
        match self {
            Self::Retry(delay) => Self::Retry(scale(delay)),
            Self::RetryUnlessReplaced(delay) => Self::RetryUnlessReplaced(scale(delay)),
            result => result,
        }
    }
}

struct Endpoint<Target> {
    queued: Option<Box<QueuedPush<Target>>>,
    /// `None` while a push is open.
    deadline: Option<Instant>,
    /// Until then a request waits for a pause.
    quiet_at: Instant,
    /// When all of `endpoint_burst` is available again.
    refilled_at: Instant,
    /// The end of the delay after a failure, or of `is_gone`.
    blocked_until: Instant,
    failure_count: u32,
    is_gone: bool,
}

struct QueuedPush<Target> {
    target: Target,
    /// It does not wait for a pause beyond this time.
    latest_at: Instant,
}

impl<Target> Scheduler<Target> {
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            endpoints: HashMap::new(),
            deadlines: BTreeSet::new(),
            queued_count: 0,
        }
    }

    pub fn count_endpoints(&self) -> usize {
        self.endpoints.len()
    }

    /// Counts the pushes that wait or are open.
    pub fn count_pending(&self) -> usize {
        self.queued_count + self.endpoints.len() - self.deadlines.len()
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.deadlines.first().map(|(deadline, _)| *deadline)
    }

    pub fn request_push(&mut self, key: EndpointKey, target: Target, now: Instant) -> Admission {
        let is_queue_full = self.queued_count >= self.limits.queued_pushes.get();
        let admission = match self.endpoints.get(&key) {
            Some(endpoint) if endpoint.is_gone => return Admission::Gone,
            Some(endpoint) if endpoint.queued.is_some() => Admission::Coalesced,
            None if self.endpoints.len() >= self.limits.endpoints.get() => return Admission::Full,
            _ if is_queue_full => return Admission::Full,
            _ => Admission::Queued,
        };
        let endpoint = self.endpoints.entry(key).or_insert(Endpoint {
            queued: None,
            deadline: Some(now),
            quiet_at: now,
            refilled_at: now,
            blocked_until: now,
            failure_count: 0,
            is_gone: false,
        });
        let latest_at = match &endpoint.queued {
            Some(queued) => queued.latest_at.min(now + self.limits.max_delay),
            None if endpoint.quiet_at <= now => now,
            None => now + self.limits.max_delay,
        };
        endpoint.queued = Some(Box::new(QueuedPush { target, latest_at }));
        endpoint.quiet_at = now + self.limits.quiet_period;
        self.queued_count += usize::from(admission == Admission::Queued);
        if endpoint.deadline.is_some() {
            self.update_deadline(key);
        }
        admission
    }

    /// Lets an endpoint that was gone be tried again, because its device has registered it.
    pub fn forget_gone(&mut self, key: EndpointKey, now: Instant) {
        if let Some(endpoint) = self
            .endpoints
            .get_mut(&key)
            .filter(|endpoint| endpoint.is_gone)
        {
            (endpoint.is_gone, endpoint.blocked_until) = (false, now);
            self.update_deadline(key);
        }
    }

    /// Returns a push that is due. The caller passes its result to [`Self::finish_push`].
    pub fn start_push(&mut self, now: Instant) -> Option<(EndpointKey, Target)> {
        while self.get_next_deadline()? <= now {
            let (_, key) = self.deadlines.pop_first()?;
            let endpoint = self.endpoints.get_mut(&key).expect("it has a deadline");
            let Some(queued) = endpoint.queued.take() else {
                self.endpoints.remove(&key);
                continue;
            };
            self.queued_count -= 1;
            endpoint.deadline = None;
            endpoint.quiet_at = now + self.limits.quiet_period;
            endpoint.refilled_at = endpoint.refilled_at.max(now) + self.limits.endpoint_interval;
            return Some((key, queued.target));
        }
        None
    }

    /// Returns false if a failed push is dropped although it is not `Rejected`.
    pub fn finish_push(
        &mut self,
        (key, target): (EndpointKey, Target),
        result: PushResult,
        now: Instant,
    ) -> bool {
        // Invented tokens must not fill the table for an hour.
        let has_room = self.endpoints.len() < self.limits.endpoints.get() / 2;
        let endpoint = self.endpoints.get_mut(&key).expect("its push was open");
        let (failure_count, mut is_kept) = (std::mem::take(&mut endpoint.failure_count), true);
        let can_retry = failure_count + 1 < MAX_ATTEMPT_COUNT;
        let result = match result {
            PushResult::NotFound if can_retry => PushResult::Retry(Duration::ZERO),
            result => result,
        };
        match result {
            PushResult::Accepted | PushResult::Rejected => {}
            PushResult::Gone | PushResult::InvalidToken | PushResult::NotFound => {
                is_kept = false;
                self.queued_count -= usize::from(endpoint.queued.take().is_some());
                if has_room {
                    (endpoint.is_gone, endpoint.blocked_until) = (true, now + GONE_DURATION);
                }
            }
            PushResult::Retry(min_delay) | PushResult::RetryUnlessReplaced(min_delay) => {
                // After the last attempt, it would delay only the pushes of later requests.
                let backoff = Duration::from_secs(4u64.pow(failure_count)) * u32::from(can_retry);
                endpoint.blocked_until = match result {
                    PushResult::Retry(_) => now + backoff.max(min_delay),
                    _ => now + backoff,
                };
                endpoint.failure_count = (failure_count + 1) * u32::from(can_retry);
                if endpoint.queued.is_none() {
                    is_kept = can_retry && self.queued_count < self.limits.queued_pushes.get();
                    let latest_at = now + min_delay;
                    endpoint.quiet_at = latest_at;
                    endpoint.queued = is_kept.then(|| Box::new(QueuedPush { target, latest_at }));
                    self.queued_count += usize::from(is_kept);
                }
            }
        }
        self.update_deadline(key);
        is_kept
    }

    /// Ends every wait for a pause, the rate limit or a retry, before the process stops.
    pub fn flush_queued(&mut self, now: Instant) {
        self.limits.quiet_period = Duration::ZERO;
        for key in Vec::from_iter(self.endpoints.keys().copied()) {
            let endpoint = self.endpoints.get_mut(&key).expect("it is listed");
            if endpoint.queued.is_some() {
                (endpoint.quiet_at, endpoint.refilled_at) = (now, now);
                endpoint.blocked_until = now;
                if endpoint.deadline.is_some() {
                    self.update_deadline(key);
                }
            }
        }
    }

    fn update_deadline(&mut self, key: EndpointKey) {
        let endpoint = self
            .endpoints
            .get_mut(&key)
            .expect("the caller has found it");
        let deadline = match &endpoint.queued {
            Some(queued) => {
                let spare_count = self.limits.endpoint_burst.get() - 1;
                let allowed_at =
                    (endpoint.refilled_at).checked_sub(self.limits.endpoint_interval * spare_count);
                let due_at = queued.latest_at.min(endpoint.quiet_at);
                allowed_at.map_or(due_at, |allowed_at| allowed_at.max(due_at))
            }
            None => endpoint.quiet_at.max(endpoint.refilled_at),
        };
        let deadline = deadline.max(endpoint.blocked_until);
        if let Some(previous) = endpoint.deadline.replace(deadline) {
            self.deadlines.remove(&(previous, key));
        }
        self.deadlines.insert((deadline, key));
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Returns the times of the pushes to one endpoint, in milliseconds, once the scheduler is empty.
    fn list_push_times(
        request_times: &[u64],
        mut get_result: impl FnMut() -> PushResult,
    ) -> Vec<u64> {
        let (mut scheduler, start) = (Scheduler::new(Limits::default()), Instant::now());
        let requests = request_times
            .iter()
            .map(|&ms| start + Duration::from_millis(ms));
        let (mut requests, mut push_times) = (requests.peekable(), Vec::new());
        let mut now = start;
        loop {
            let next_times = [requests.peek().copied(), scheduler.get_next_deadline()];
            let Some(next_time) = next_times.into_iter().flatten().min() else {
                assert_eq!(
                    (scheduler.count_endpoints(), scheduler.count_pending()),
                    (0, 0)
                );
                return push_times;
            };
            now = now.max(next_time);
            if let Some(push) = scheduler.start_push(now) {
                push_times.push((now - start).as_millis() as u64);
                scheduler.finish_push(push, get_result(), now);
            } else if requests.next_if(|time| *time <= now).is_some() {
                scheduler.request_push([0; 16], (), now);
            }
        }
    }

    #[test]
    fn pushes_at_once_then_after_a_pause_or_the_longest_delay() {
        let list = |request_times: &[u64]| list_push_times(request_times, || PushResult::Accepted);
        assert_eq!(list(&[0, 5000]), [0, 5000]);
        assert_eq!(list(&[0, 1]), [0, 1001]);
        let burst = Vec::from_iter((0..1000).map(|index| index * 50));
        assert_eq!(list(&burst), [0, 30_050, 50_950]);
    }

    #[test]
    fn follows_every_request_with_a_push_within_the_rate_limit() {
        let (limits, rng) = (Limits::default(), &mut StdRng::seed_from_u64(1));
        for max_gap_ms in [100, 1500, 5000, 100_000] {
            let gaps = (0..1000).map(|_| rng.random_range(1..max_gap_ms));
            let request_times = Vec::from_iter(gaps.scan(0, |time, gap| {
                *time += gap;
                Some(*time)
            }));
            let push_times = list_push_times(&request_times, || PushResult::Accepted);
            for time in request_times {
                let next_push = push_times[push_times.partition_point(|&push| push < time)];
                assert!(next_push - time <= limits.max_delay.as_millis() as u64);
            }
            let extra_count = 10;
            for window in push_times.windows(limits.endpoint_burst.get() as usize + extra_count) {
                let span = Duration::from_millis(window[window.len() - 1] - window[0]);
                assert!(span >= limits.endpoint_interval * extra_count as u32);
            }
        }
    }

    #[test]
    fn retries_with_backoff_and_honors_retry_after() {
        let push_times = list_push_times(&[0], || PushResult::Retry(Duration::from_secs(3)));
        assert_eq!(push_times, [0, 3000, 7000, 23_000, 87_000, 343_000]);
        assert_eq!(list_push_times(&[0], || PushResult::Rejected), [0]);
        let request_times = [0, 60_000, 3_600_001];
        assert_eq!(
            list_push_times(&request_times, || PushResult::Gone),
            [0, 3_600_001]
        );
    }

    #[test]
    fn dropped_push_delays_no_later_request() {
        let mut results =
            [PushResult::Retry(Duration::ZERO); MAX_ATTEMPT_COUNT as usize].into_iter();
        let get_result = || results.next().unwrap_or(PushResult::Accepted);
        let push_times = list_push_times(&[0, 400_000], get_result);
        assert_eq!(push_times[5..], [341_000, 400_000]);
    }

    #[test]
    fn new_request_replaces_a_push_that_waits_for_its_retry() {
        for (request_times, expected_times) in [(&[0][..], [0, 900_000]), (&[0, 5000], [0, 6000])] {
            let mut results = [PushResult::RetryUnlessReplaced(MAX_RETRY_DELAY)].into_iter();
            let get_result = || results.next().unwrap_or(PushResult::Accepted);
            assert_eq!(list_push_times(request_times, get_result), expected_times);
        }
    }

    #[test]
    fn limits_a_delay_before_it_adds_jitter() {
        let result = PushResult::Retry(Duration::MAX).scale_delay(2.0);
        assert_eq!(result, PushResult::Retry(2 * MAX_RETRY_DELAY));
    }

    #[test]
    fn blocks_an_endpoint_only_after_six_not_found_results() {
        let mut results = [PushResult::NotFound].into_iter();
        let get_result = || results.next().unwrap_or(PushResult::Accepted);
        assert_eq!(list_push_times(&[0, 5000], get_result), [0, 1000, 5000]);
        let push_times = list_push_times(&[0, 400_000], || PushResult::NotFound);
        assert_eq!(push_times, [0, 1000, 5000, 21_000, 85_000, 341_000]);
    }

    #[test]
    fn flush_starts_pushes_that_the_rate_limit_or_a_retry_delays() {
        let limits = Limits {
            endpoint_burst: 1.try_into().unwrap(),
            ..Limits::default()
        };
        for result in [PushResult::Accepted, PushResult::Retry(MAX_RETRY_DELAY)] {
            let (mut scheduler, now) = (Scheduler::new(limits), Instant::now());
            scheduler.request_push([0; 16], 1, now);
            let push = scheduler.start_push(now).unwrap();
            scheduler.finish_push(push, result, now);
            scheduler.request_push([0; 16], 2, now);
            let later = now + Duration::from_secs(5);
            assert_eq!(scheduler.start_push(later), None);
            scheduler.flush_queued(later);
            assert_eq!(scheduler.start_push(later), Some(([0; 16], 2)));
        }
    }

    #[test]
    fn request_during_an_open_push_gets_a_later_one() {
        let (mut scheduler, now) = (Scheduler::new(Limits::default()), Instant::now());
        scheduler.request_push([0; 16], 1, now);
        let push = scheduler.start_push(now).unwrap();
        scheduler.request_push([0; 16], 2, now);
        let later = now + Duration::from_secs(5);
        assert_eq!(scheduler.start_push(later), None);
        scheduler.finish_push(push, PushResult::Accepted, later);
        assert_eq!(scheduler.start_push(later), Some(([0; 16], 2)));
    }

    #[test]
    fn refuses_requests_above_its_limits() {
        let limits = Limits {
            endpoints: 3.try_into().unwrap(),
            queued_pushes: 2.try_into().unwrap(),
            ..Limits::default()
        };
        let (mut scheduler, now) = (Scheduler::new(limits), Instant::now());
        let admissions = [0, 1, 2, 1].map(|byte| scheduler.request_push([byte; 16], (), now));
        use Admission::{Coalesced, Full, Queued};
        assert_eq!(admissions, [Queued, Queued, Full, Coalesced]);
        while scheduler.start_push(now).is_some() {}
        let admissions = [2, 3, 0].map(|byte| scheduler.request_push([byte; 16], (), now));
        assert_eq!(admissions, [Queued, Full, Queued]);
    }
}
