# 20.186 Headers of 0.1.0 that were pruned, or that 0.2.0 had imported, counted as received

**Found by** a model that tested the operator's tools, and the one that fixed [20.184](bug-20.184-imported-headers-count-as-received.md).

**Symptom.** A device that got only the headers of some blobs under 0.1.0 never fetched those blobs, and their last holder got `safe to wipe`. If the device had pruned its inbox under 0.1.0,
it reported a loss of unknown size. If 0.2.0 had converted its directory, it reported none.

**Cause.** Both raise the branch's `pruned_seq` past the headers. A header and a record whose blob the app has read and pruned are then the same stored value. A holder made
the same mistake: it took the acknowledgment of a member that had not upgraded for a receipt.

**Fix.** The inbox is the evidence (`import/omissions.rs`).

- Records minus inbox entries is the number of records that the app has never got. If it is 0, nothing changes.
- The pruned cursor has a hash of the pruned entries. If there are none, or the last records of one sender have that hash, every other record without a blob is a header. Those become
  lost ranges, and are recovered.
- Otherwise the device reports a loss of unknown size, and its statuses name as lost each pruned record through the last that came from a repair. It requests none of them
  ([20.270](bug-20.270-unproven-records-are-not-recovered.md)).
- In an imported group that has had three devices, a member has received a blob only once it has sent a full status.

**Cost.** One more singleton, and a scan of the records. A directory that 0.2.0 has converted is scanned at its first connection, which rewrites the streams with headers in one transaction.
Until every member of such a group has upgraded from 0.1.0, nobody prunes, and a `leave` or `handover` needs another member that has the blobs.

**Test.** `import/tests/omissions.rs`. In `regressions/tests/test_upgrade.py`, `test_blobs_of_imported_headers_are_recovered` and `test_last_holder_of_unproven_records_is_not_safe_to_wipe`.
