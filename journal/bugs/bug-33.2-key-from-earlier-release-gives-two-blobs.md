# 33.2 A backup repeats a key from before 0.4.0, and the app gets two blobs

Open.

**Found by** a model that staged the fault model's exceptions on real processes.

**Symptom.** The original has sent a keyed blob with 0.1.0 or 0.2.0, or with 0.3.0 if the backup syncs first. After the upgrade the backup repeats the send. Recipients get two `Blob` entries, and neither has a mark.

**Cause.** The salt of those releases does not derive from the directory, so the two payload hashes differ. This is the remainder of [20.183](bug-20.183-repeated-key-is-duplicated-across-upgrade.md).

**Attempt.** None was built. Equal bytes alone must not make a `Duplicate`, which apps drop, so a `Blob` would need `may_be_duplicate`.

| Who decides | Result, on paper |
|---|---|
| The recipient, if an earlier record of that directory from before 0.4.0 has equal bytes or is pruned. | Refuted. A record does not show its release, and the recipient in the test applies the first blob only after its upgrade. |
| The recipient, for records of any release. | Sound only if it also marks the first blob when that arrives second. Once an app prunes, nearly every blob of each restored phone has the mark, which then says nothing. |
| The copy, which can recompute each earlier salt from a record's parent. | The one left to try. It is exact for 0.3.0, and proves equal bytes for 0.1.0 and 0.2.0. It needs an index of the original's records, and an alias that 0.4.0 ignores. It misses a send that precedes the copy's repair. |

**Test.** `test_key_from_before_the_upgrade_gives_one_unmarked_blob`, an expected failure.
