# Time limits never expire in a forked Python process

**Found by** a model that tested the clients.

**Symptom.** After the parent had synced once, `sync_once(2 s)` in a `multiprocessing` worker had not returned after 30 s.

**Cause.** UniFFI's `async_runtime = "tokio"` drives timers on one global thread, which a forked child does not have.

**Fix.** The bindings have their own timer runtime, and start it again when the process ID has changed. Random numbers are not affected: each client draws them on its own new thread.

**Cost.** None.

**Test.** `test_time_limits_expire_in_a_forked_process`.
