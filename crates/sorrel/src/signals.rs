//! A thread that handles signals while the others start up or hang.

use std::io;
use std::time::Duration;

use sorrel_net::process::{listen_for_shutdown, spawn_thread};
use tokio::signal::unix::{SignalKind, signal};

use crate::logging::flush_log;
use crate::output::print_note;

/// Calls `handle_hangup` for each SIGHUP, and ends the process `stop_timeout` after SIGINT or SIGTERM.
/// Call it before the process starts any other thread.
pub(crate) fn start_signal_thread(stop_timeout: Duration, handle_hangup: fn()) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    // A signal that arrives during the installation of its first handler would be dropped.
    change_signal_mask(libc::SIG_BLOCK);
    let (shutdown, mut hangups) = {
        let _guard = runtime.enter();
        (listen_for_shutdown()?, signal(SignalKind::hangup())?)
    };
    change_signal_mask(libc::SIG_UNBLOCK);
    runtime.spawn(async move {
        while hangups.recv().await.is_some() {
            handle_hangup();
        }
    });
    spawn_thread("signals", move || {
        runtime.block_on(shutdown);
        std::thread::sleep(stop_timeout);
        print_note(format_args!(
            "error: exiting at timeout={stop_timeout:?} after the stop signal"
        ));
        flush_log();
        std::process::exit(1);
    })
}

/// Blocks or unblocks the handled signals in the calling thread.
#[allow(unsafe_code, reason = "the standard library has no signal mask")]
fn change_signal_mask(operation: libc::c_int) {
    let mut set = std::mem::MaybeUninit::uninit();
    // SAFETY: `sigemptyset` initializes `set`, and the previous mask may be null.
    unsafe {
        libc::sigemptyset(set.as_mut_ptr());
        for signal_number in [libc::SIGINT, libc::SIGTERM, libc::SIGHUP] {
            libc::sigaddset(set.as_mut_ptr(), signal_number);
        }
        libc::pthread_sigmask(operation, set.as_ptr(), std::ptr::null_mut());
    }
}
