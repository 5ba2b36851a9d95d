//! The app's calls about wake-ups.

use sorrel_wire::notifier::PushEndpoint;

use super::Device;
use crate::base::error::DeviceError;
use crate::base::storage::Storage;
use crate::peers::wake_ups::PushState;

impl<S: Storage> Device<S> {
    /// Registers, replaces or removes the endpoint at which the other members wake this device. Setting
    /// the current one again changes nothing.
    pub fn set_push_endpoint(&mut self, endpoint: Option<PushEndpoint>) -> Result<(), DeviceError> {
        if !endpoint.as_ref().is_none_or(PushEndpoint::is_within_limits) {
            return Err(DeviceError::PushEndpointTooLong);
        }
        self.committed.is_idle = false;
        self.transact(|components, _| {
            components.registration.set_endpoint(endpoint);
            Ok(())
        })
    }

    /// Renews the wake ticket, if there is one. Call it when the relay's verifying key changes, because the
    /// notifier's keys are replaced with it.
    pub fn renew_wake_ticket(&mut self) -> Result<(), DeviceError> {
        self.committed.is_idle = false;
        self.transact(|components, context| {
            components
                .registration
                .request_renewal(context.timers.get_now());
            Ok(())
        })
    }

    /// Returns the state of the push endpoint after the last commit.
    pub fn get_push_state(&self) -> PushState {
        self.committed.push_state
    }

    /// Says whether this process stays connected, so that no member needs to wake it. It starts as not
    /// listening. Before it disconnects on purpose, it stops listening, commits, and waits briefly while
    /// [`has_pending_wake_ups`](Self::has_pending_wake_ups).
    pub fn set_listening(&mut self, is_listening: bool) {
        self.context.is_listening = is_listening;
    }

    /// Returns whether disconnecting now would delay a peer's wake-up or a revocation, or cause a
    /// needless wake-up of this device.
    pub fn has_pending_wake_ups(&self) -> bool {
        let components = &self.components;
        self.context.session.is_established()
            && (components.wake_ups.is_busy(&self.context) || components.registration.is_busy())
    }
}
