//! One attempt to connect.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use crate::platform::{BoxFuture, GatewayConnector, MessageSocket};
use sorrel_net::device::{ConnectError, ConnectOptions};

pub(super) type AttemptResult = Result<Established, ConnectError>;

pub(super) struct Attempt {
    result: BoxFuture<AttemptResult>,
    has_completed_step: Arc<AtomicBool>,
}

pub(super) struct Established {
    pub socket: MessageSocket,
    /// From the TCP connection to the gateway's admission: two round trips and about 4 kB.
    pub handshake_duration: Duration,
}

impl Attempt {
    pub fn start(connector: GatewayConnector, options: ConnectOptions) -> Self {
        let flag = Arc::new(AtomicBool::new(false));
        Self {
            has_completed_step: Arc::clone(&flag),
            result: Box::pin(async move {
                let report_step = || flag.store(true, Ordering::Relaxed);
                let (socket, handshake_duration) = connector
                    .connect_with_progress(options, &report_step)
                    .await?;
                Ok(Established {
                    socket,
                    handshake_duration,
                })
            }),
        }
    }

    /// Returns an attempt that succeeds when it is first polled.
    pub fn from_established(established: Established) -> Self {
        Self {
            result: Box::pin(std::future::ready(Ok(established))),
            has_completed_step: Arc::default(),
        }
    }

    pub fn poll_result(&mut self, context: &mut Context<'_>) -> Poll<AttemptResult> {
        self.result.as_mut().poll(context)
    }

    /// Returns whether a step has completed since the previous call.
    pub fn take_progress(&mut self) -> bool {
        self.has_completed_step.swap(false, Ordering::Relaxed)
    }
}
