# 88.5 A cancelled `shutdown` leaves the client open, and a `pause` blocks it

**Found by** a model that tested the Kotlin binding. Python has the same code.

**Symptom.** `finally { client.shutdown() }` in a cancelled coroutine left the client connected if a send was queued. A `pause` during the wait for such sends blocked `shutdown` until `resume`. In Kotlin, `waitUntilDeleted` overflowed on a huge time limit.

**Cause.** The caller's own task waited for the queued sends before it called the library.

**Fix.** A separate task does both. A `pause` during a shutdown waits for its end. The time limit saturates.

**Cost.** None.

**Tests.** `test_finishes_an_interrupted_shutdown` and `finishesInterruptedShutdowns`.
