# 34.5 A removal that has failed in a closed tab is made later

**Found by** a model that tested the clients.

**Symptom.** A tab that did not lead called `removeDevice` without a relay, and closed. The call failed with `closed`, and no change was queued. The device was removed once the relay was back.

**Cause.** The leader went on running the calls of a client that had ended.

**Fix.** Every call that waits for the relay is cancellable. The leader drops it when its client closes, ends or reaches the time limit, and `close` returns only after that. A change that was stored before is in `queuedChanges`.

**Cost.** One promise for each such call.

**Tests.** `a removal is not made after its client has closed`, and the same for its tab.
