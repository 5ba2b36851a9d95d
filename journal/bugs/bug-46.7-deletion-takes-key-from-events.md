# 46.7 A deletion takes a blob's key from its events

**Found by** a model that tested `run`.

**Symptom.** A keyed blob is deleted before it is delivered. Its `delivered` has a null key, so an app that waits by key waits forever.

**Cause.** The event reads the key from the record, and a deletion erases it there.

**Fix.** A client with a subscriber keeps the keys of its last 65,536 undelivered blobs in memory. The deletion's own `sent` and `delivered` stay, since only they tell an app of `run` that it is sent. The reference now has them.

**Test.** `test_deletion_events.py`.
