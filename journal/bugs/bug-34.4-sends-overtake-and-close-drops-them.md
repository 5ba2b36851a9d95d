# 34.4 Sends overtake earlier calls, and `close` drops them

**Found by** a model that tested the clients.

**Symptom.** A `send` after an unawaited batch of 5,000 notes got `seq` 3,072. A pack or an empty blob passed waiting photos, also in Python. `close` resolved with 5 to 7 of 10 earlier sends committed.

**Cause.** A batch entered the worker's queue one blob at a time. Packs, deletions, empty blobs and `close` did not wait for the semaphore of the queued bytes. Python and Kotlin queued only `send` and `send_batch`.

**Fix.** The Rust client has one queue of waiting writes, `worker/write_queue.rs`. The module starts calls in their order, and a session's `close` awaits its writes. Both bindings queue packs and deletions too, and `wait_until_deleted` waits for that queue within its time limit.

**First attempt.** A fair asynchronous lock passed every test, and is in the commit "Keep writes in call order, and make errors describe their own call". But a future that holds it and is no longer polled, as in a
branch of `select!`, blocks all later writes. So the worker admits the waiting writes itself.

**Cost.** Three allocations per send. In the npm package, a read waits until the earlier writes have started.

**Tests.** `commits_writes_in_the_order_of_their_calls_before_a_close` and `commits_a_send_behind_a_waiting_one_that_is_no_longer_polled`; `call_scenarios.js`;
`test_commits_packs_and_deletions_after_earlier_sends` and its Kotlin twin.
