//! Runs the scheduler of one push service, so that a slow service delays no other.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use sorrel_wire::notifier::PushRejection;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::sleep_until;

use crate::config::Limits;
use crate::metrics::Metrics;
use crate::push::{Attempt, PushService};
use crate::scheduler::{Admission, EndpointKey, PushResult, Scheduler};

/// Least time between two log lines about failed pushes.
const LOG_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) struct Dispatcher<Service: PushService> {
    service: Service,
    scheduler: Mutex<Scheduler<Service::Target>>,
    has_new_request: Notify,
    max_open_count: usize,
    metrics: Arc<Metrics>,
}

impl<Service: PushService> Dispatcher<Service> {
    pub fn new(service: Service, limits: Limits, metrics: &Arc<Metrics>) -> Arc<Self> {
        metrics.add_service(Service::NAME);
        Arc::new(Self {
            service,
            scheduler: Mutex::new(Scheduler::new(limits)),
            has_new_request: Notify::new(),
            max_open_count: limits.open_pushes.get(),
            metrics: Arc::clone(metrics),
        })
    }

    /// Checks an endpoint that a device registers.
    pub fn admit_endpoint(&self, address: Service::Address) -> Result<(), PushRejection> {
        let (key, _) = self.service.parse_target(address)?;
        self.lock_scheduler().forget_gone(key, Instant::now());
        Ok(())
    }

    /// Checks the endpoint again, because the configuration may have changed since it was registered.
    pub fn request_push(&self, address: Service::Address) -> Result<Admission, PushRejection> {
        let (key, target) = self.service.parse_target(address)?;
        let admission = (self.lock_scheduler()).request_push(key, target, Instant::now());
        // A coalesced request can advance the deadline of a push that waits for a retry.
        if matches!(admission, Admission::Queued | Admission::Coalesced) {
            self.has_new_request.notify_one();
        }
        Ok(admission)
    }

    /// Sends the pushes until it is dropped.
    pub async fn run(self: Arc<Self>) {
        let (mut pushes, mut logged_at) = (JoinSet::new(), None);
        loop {
            let deadline = self.start_due_pushes(&mut pushes);
            let timer = sleep_until(deadline.unwrap_or_else(Instant::now).into());
            tokio::select! {
                Some(finished) = pushes.join_next() => {
                    let (push, attempt) = finished.expect("a push does not panic");
                    self.finish_push(push, attempt, &mut logged_at);
                }
                () = self.has_new_request.notified() => {}
                () = timer, if deadline.is_some() => {}
            }
        }
    }

    /// Makes the pushes due that wait.
    pub fn flush_queued(&self) {
        self.lock_scheduler().flush_queued(Instant::now());
        self.has_new_request.notify_one();
    }

    pub fn has_pending_pushes(&self) -> bool {
        self.lock_scheduler().count_pending() > 0
    }

    /// Returns when to call it again, unless an open push must end first.
    fn start_due_pushes(
        self: &Arc<Self>,
        pushes: &mut JoinSet<((EndpointKey, Service::Target), Attempt)>,
    ) -> Option<Instant> {
        let mut scheduler = self.lock_scheduler();
        while pushes.len() < self.max_open_count
            && let Some(push) = scheduler.start_push(Instant::now())
        {
            let dispatcher = Arc::clone(self);
            pushes.spawn(async move {
                let start = Instant::now();
                let attempt = dispatcher.service.send_push(&push.1).await;
                (dispatcher.metrics.push_duration).observe(start.elapsed().as_secs_f64());
                (push, attempt)
            });
        }
        let pending_count = scheduler.count_pending();
        (self.metrics).set_sizes(Service::NAME, scheduler.count_endpoints(), pending_count);
        let has_room = pushes.len() < self.max_open_count;
        scheduler.get_next_deadline().filter(|_| has_room)
    }

    fn finish_push(
        &self,
        push: (EndpointKey, Service::Target),
        Attempt { result, cause }: Attempt,
        logged_at: &mut Option<Instant>,
    ) {
        let now = Instant::now();
        // Pushes that have failed together, as at a quota, must not be repeated together.
        let result = result.scale_delay(rand::random_range(1.0..1.5));
        let is_kept = self.lock_scheduler().finish_push(push, result, now);
        let label = match result {
            PushResult::Accepted => "accepted",
            PushResult::Rejected => "failed",
            _ if is_kept => "retried",
            PushResult::Gone | PushResult::NotFound => "gone",
            _ => "failed",
        };
        self.metrics.count_push(Service::NAME, label);
        let has_failed = !matches!(
            result,
            PushResult::Accepted | PushResult::Gone | PushResult::NotFound
        );
        if has_failed && logged_at.is_none_or(|logged_at| now - logged_at >= LOG_INTERVAL) {
            *logged_at = Some(now);
            tracing::warn!(service = Service::NAME, ?cause, "a push has failed");
        }
    }

    fn lock_scheduler(&self) -> MutexGuard<'_, Scheduler<Service::Target>> {
        self.scheduler.lock().expect("the scheduler does not panic")
    }
}
