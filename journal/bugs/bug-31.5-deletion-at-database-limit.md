# 31.5 At `max_database_bytes`, retained blobs can never be deleted

**Found by** a model that followed the leads of other tests.

**Symptom.** `delete_blobs` and each sync fail with `StorageFull`, and `prune` frees nothing.

**Cause.** SQLite's page limit applied to every write, and a deletion stores its list before it frees anything.

**Fix.** A commit checks the limit, by its net growth. A deletion [may exceed it](../decisions/deletions-on-full-storage.md) by 1 MiB, and is signed after each 256 IDs, which frees their queue entries.

**Cost.** The file can exceed the limit by 1 MiB until the next `prune`. While earlier own blobs are unsent, a full device queues about 2,000 IDs.

**Test.** `test_deletion_frees_space_at_max_database_bytes`.
