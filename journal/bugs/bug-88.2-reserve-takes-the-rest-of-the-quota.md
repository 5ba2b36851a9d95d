# 88.2 A browser's reserve takes the rest of its quota

**Found by** a model that upgraded a device of 0.4.0 near its quota. The reserve had caused it.

**Symptom.** With 1.9 MiB free, each sync, send and `prune` failed, although the reserve was empty.

**Cause.** The reserve was written until the quota refused. Chromium returns that quota only when the file is closed, and an empty reserve was never closed.

**Fix.** It grows only if twice the growth can be written, and each change closes it. A released reserve returns to its size in the next task, once the file is open again.

**Cost.** Those writes.

**Open,** and without a test: with 1 MiB or less, which is Chromium's smallest step, a device without a reserve still commits nothing. Another model saw that in 3 of 3 upgrades (93.5), where 0.4.0 syncs and sends. The cause was not traced.

**Test.** `prunes at a full quota, hasReserve=false`.
