//! The push services. Each push is the same for every device, and says only that something waits.

mod apns;
mod fcm;
mod http;
mod origins;
mod web_push;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use sorrel_wire::keys::derive_bytes;
use sorrel_wire::notifier::{PushEndpoint, PushRejection};
use tokio::task::JoinSet;

use self::apns::Apns;
use self::fcm::Fcm;
pub use self::origins::AllowedOrigin;
use self::web_push::WebPush;
use crate::config::NotifierConfig;
use crate::dispatcher::Dispatcher;
use crate::error::NotifierError;
use crate::metrics::Metrics;
use crate::scheduler::{Admission, EndpointKey, PushResult};
use crate::secrets::VapidKey;

/// How long a service keeps a push for a device that is switched off: the most that FCM allows.
const TIME_TO_LIVE_S: u64 = 28 * 24 * 3600;

/// A service replaces an undelivered push with a later one that has the same key.
const COLLAPSE_KEY: &str = "wake";

const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) trait PushService: Send + Sync + 'static {
    /// The `service` label of its metrics.
    const NAME: &'static str;
    /// Its part of a [`PushEndpoint`].
    type Address;
    type Target: Send + Sync;

    /// Returns the same key for every spelling of one endpoint.
    fn parse_target(
        &self,
        address: Self::Address,
    ) -> Result<(EndpointKey, Self::Target), PushRejection>;

    fn send_push(&self, target: &Self::Target) -> impl Future<Output = Attempt> + Send;
}

pub(crate) struct Attempt {
    pub result: PushResult,
    /// For the log, so it names no endpoint.
    pub cause: String,
}

pub(crate) struct PushServices {
    web_push: Arc<Dispatcher<WebPush>>,
    apns: Option<Arc<Dispatcher<Apns>>>,
    fcm: Option<Arc<Dispatcher<Fcm>>>,
}

impl PushServices {
    pub fn new(
        config: &NotifierConfig,
        vapid_keys: &[VapidKey],
        metrics: &Arc<Metrics>,
    ) -> Result<Self, NotifierError> {
        let (limits, ca_file) = (config.limits, config.ca_file.as_deref());
        let web_push = WebPush::new(&config.web_push, vapid_keys, ca_file)?;
        let apns = config.apns.as_ref().map(|apns| Apns::new(apns, ca_file));
        let fcm = config.fcm.as_ref().map(|fcm| Fcm::new(fcm, ca_file));
        Ok(Self {
            web_push: Dispatcher::new(web_push, limits, metrics),
            apns: (apns.transpose()?).map(|apns| Dispatcher::new(apns, limits, metrics)),
            fcm: (fcm.transpose()?).map(|fcm| Dispatcher::new(fcm, limits, metrics)),
        })
    }

    pub fn spawn_dispatchers(&self) -> JoinSet<()> {
        let mut tasks = JoinSet::new();
        tasks.spawn(Arc::clone(&self.web_push).run());
        self.apns.clone().map(|apns| tasks.spawn(apns.run()));
        self.fcm.clone().map(|fcm| tasks.spawn(fcm.run()));
        tasks
    }

    pub fn admit_endpoint(&self, endpoint: PushEndpoint) -> Result<(), PushRejection> {
        match endpoint {
            PushEndpoint::WebPush { url, keys } => self.web_push.admit_endpoint((url, keys)),
            PushEndpoint::Apns { token } => require_service(&self.apns)?.admit_endpoint(token),
            PushEndpoint::Fcm { token } => require_service(&self.fcm)?.admit_endpoint(token),
        }
    }

    pub fn request_push(&self, endpoint: PushEndpoint) -> Result<Admission, PushRejection> {
        match endpoint {
            PushEndpoint::WebPush { url, keys } => self.web_push.request_push((url, keys)),
            PushEndpoint::Apns { token } => require_service(&self.apns)?.request_push(token),
            PushEndpoint::Fcm { token } => require_service(&self.fcm)?.request_push(token),
        }
    }

    /// Ends the waits for a pause, and returns once no push is left.
    pub async fn flush_pushes(&self) {
        self.web_push.flush_queued();
        self.apns.iter().for_each(|apns| apns.flush_queued());
        self.fcm.iter().for_each(|fcm| fcm.flush_queued());
        while self.web_push.has_pending_pushes()
            || self.apns.iter().any(|apns| apns.has_pending_pushes())
            || self.fcm.iter().any(|fcm| fcm.has_pending_pushes())
        {
            tokio::time::sleep(FLUSH_POLL_INTERVAL).await;
        }
    }
}

fn require_service<T>(service: &Option<T>) -> Result<&T, PushRejection> {
    service.as_ref().ok_or(PushRejection::NotAllowed)
}

fn derive_endpoint_key(text: &str) -> EndpointKey {
    derive_bytes("endpoint key", &[text.as_bytes()])
}

fn get_unix_time_s() -> u64 {
    let elapsed = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH);
    elapsed.unwrap_or_default().as_secs()
}
