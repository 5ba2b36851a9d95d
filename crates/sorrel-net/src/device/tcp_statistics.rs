//! What the kernel knows about a connection's progress, beyond the bytes that a process can read.

#![allow(
    unsafe_code,
    reason = "neither socket2 nor rustix wraps these socket options"
)]

#[cfg(unix)]
use std::os::fd::{AsFd, AsRawFd};

use super::TransferSample;

/// Above the longest supported round trip, so that an ordinary request never reaches it.
const LONG_WAIT_MS: u32 = 8_000;

/// Only changes of the counters have a meaning, so they may wrap.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct TcpStatistics {
    has_backlog: bool,
    /// Changes with each acknowledgment of output, a selective one too.
    acknowledged_count: u32,
    received_segment_count: u32,
    in_order_bytes: u32,
    /// Since the last transmission, if it is unacknowledged and no retransmission timeout has expired.
    acknowledgment_wait_ms: u32,
}

impl TcpStatistics {
    /// If the system refuses the query, the result shows no progress.
    #[cfg(any(target_os = "linux", target_os = "android"))]
    pub fn read(socket: &impl AsFd, _written_bytes: u64) -> Self {
        // SAFETY: `tcp_info` consists of integers. An older kernel leaves the later ones zero.
        let info: linux_raw_sys::net::tcp_info =
            unsafe { read_option(socket, libc::IPPROTO_TCP, libc::TCP_INFO) };
        Self {
            has_backlog: info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0,
            acknowledged_count: (info.tcpi_bytes_acked as u32).wrapping_add(info.tcpi_delivered),
            received_segment_count: info.tcpi_data_segs_in,
            in_order_bytes: info.tcpi_bytes_received as u32,
            acknowledgment_wait_ms: match (info.tcpi_unacked, info.tcpi_backoff) {
                (1.., 0) => info.tcpi_last_data_sent,
                _ => 0,
            },
        }
    }

    /// It has cumulative acknowledgments only.
    #[cfg(target_vendor = "apple")]
    pub fn read(socket: &impl AsFd, written_bytes: u64) -> Self {
        // SAFETY: the type is an integer.
        let queued_bytes: u32 = unsafe { read_option(socket, libc::SOL_SOCKET, libc::SO_NWRITE) };
        Self {
            has_backlog: queued_bytes > 0,
            acknowledged_count: (written_bytes as u32).wrapping_sub(queued_bytes),
            ..Self::default()
        }
    }

    /// Only the gateway's heartbeats and the received bytes show progress there.
    #[cfg(windows)]
    pub fn read<Socket>(_socket: &Socket, _written_bytes: u64) -> Self {
        Self::default()
    }

    pub fn compare_with(self, previous: Self) -> TransferSample {
        let is_output_advancing = self.has_backlog
            && previous.has_backlog
            && self.acknowledged_count != previous.acknowledged_count;
        // A retransmission waits in the link's queue, and meanwhile the process can read nothing.
        let is_input_advancing = self.in_order_bytes == previous.in_order_bytes
            && self.received_segment_count != previous.received_segment_count;
        // A long queue raises TCP's retransmission timeout above the device's. It expires within 120 s.
        let is_retransmission_pending = self.acknowledgment_wait_ms >= LONG_WAIT_MS;
        if is_output_advancing || is_input_advancing || is_retransmission_pending {
            TransferSample::Advancing
        } else if self.has_backlog {
            TransferSample::Waiting
        } else {
            TransferSample::Idle
        }
    }
}

/// Returns zeros if the call fails.
///
/// # Safety
///
/// Every bit pattern must be a valid `T`.
#[cfg(unix)]
unsafe fn read_option<T>(socket: &impl AsFd, level: libc::c_int, name: libc::c_int) -> T {
    let mut value = std::mem::MaybeUninit::<T>::zeroed();
    let mut length = size_of::<T>() as libc::socklen_t;
    // SAFETY: `socket` is open, and the kernel writes at most `length` bytes to `value`.
    unsafe {
        let output = value.as_mut_ptr().cast();
        libc::getsockopt(
            socket.as_fd().as_raw_fd(),
            level,
            name,
            output,
            &raw mut length,
        );
        value.assume_init()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compare(previous: (bool, u32, u32, u32), current: (bool, u32, u32, u32)) -> TransferSample {
        let [previous, current] = [previous, current].map(|values| TcpStatistics {
            has_backlog: values.0,
            acknowledged_count: values.1,
            received_segment_count: values.2,
            in_order_bytes: values.3,
            acknowledgment_wait_ms: 0,
        });
        current.compare_with(previous)
    }

    #[test]
    fn acknowledgments_count_only_within_a_lasting_backlog() {
        assert_eq!(
            compare((true, 1, 0, 0), (true, 2, 0, 0)),
            TransferSample::Advancing
        );
        assert_eq!(
            compare((true, 1, 0, 0), (true, 1, 0, 0)),
            TransferSample::Waiting
        );
        // A proxy that discards the connection's data produces these two.
        assert_eq!(
            compare((false, 1, 0, 0), (true, 2, 0, 0)),
            TransferSample::Waiting
        );
        assert_eq!(
            compare((true, 1, 0, 0), (false, 2, 0, 0)),
            TransferSample::Idle
        );
    }

    #[test]
    fn waits_for_a_late_first_retransmission_but_not_for_a_slow_round_trip() {
        for (acknowledgment_wait_ms, expected) in [
            (5_000, TransferSample::Waiting),
            (20_000, TransferSample::Advancing),
        ] {
            let statistics = TcpStatistics {
                has_backlog: true,
                acknowledgment_wait_ms,
                ..TcpStatistics::default()
            };
            assert_eq!(statistics.compare_with(statistics), expected);
        }
    }

    #[test]
    fn segments_count_only_while_the_process_cannot_read_them() {
        assert_eq!(
            compare((false, 0, 1, 9), (false, 0, 2, 9)),
            TransferSample::Advancing
        );
        assert_eq!(
            compare((false, 0, 1, 9), (false, 0, 2, 30)),
            TransferSample::Idle
        );
    }
}
