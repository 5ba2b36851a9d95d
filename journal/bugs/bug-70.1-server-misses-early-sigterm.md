# 70.1 A server misses a SIGTERM that arrives just after its start

**Found by** a model that followed up one such run of release 0.2.0.

**Symptom.** The process keeps running, and needs a second signal or SIGKILL.

**Cause.** `signal-hook-registry`, below Tokio, calls `sigaction` before it stores the signal's action. A signal in between runs neither that action nor the default one. The window is microseconds, unless the thread is preempted.

**Fix.** A server installs its handlers before it starts any thread, and blocks the signals meanwhile.

**Cost.** One `unsafe` block. The `nix` crate has a safe wrapper, but would be a dependency for two calls. The commands that are no servers keep the window, and a user repeats the signal there.

**Test.** `test_signal_during_the_installation_of_its_handler_stops_the_server`, in which `strace` delays each return from `sigaction`.
