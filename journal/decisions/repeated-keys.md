# Idempotency keys across copies of a directory

## Problem

Only the original stores the keys that it has used since a backup. In 0.3.0 a record's salt derived from its ID, parent, key and bytes, so a backup signed the same record only if it
repeated every send, in order, before its first sync. Otherwise the peers got the blob twice ([20.312](../bugs/bug-20.312-repeated-key-is-duplicated-after-restore.md)).

## Options

| Option | Result |
|---|---|
| The copy recognizes its original's record, and sends nothing. | Built for 0.3.0, and undone. The copy may lack that record, and a restored counter lost a new blob silently. |
| Recipients drop the repetition. | The same silent loss, and gaps in `seq`. |
| **Recipients mark it, and deliver the bytes.** | Chosen. The salt derives from the first identity, the key and the bytes, and a table maps each payload hash to its first blob. |

No rule serves every app. One app repeats key 1 after a restore, and will repeat key 2. Another one's counter gives key 1 to a new blob with equal bytes, which must follow the original's second blob.
The device sees the same calls. So the entry has the bytes, and the app decides.

## Details

- A modified member could sign another member's salt and bytes first, and so turn the real blob into a duplicate. The table therefore has one first blob per directory. If the roster lacks
  one of the two authors, because it left before this device joined, equal hashes count as a repetition. The app has then had the same bytes under another sender.
- If a copy repeats only a later key, its `Blob` can precede the original's earlier ones.
- An upgraded directory keeps the old salt until its first drain. That preserves the case that worked in 0.3.0 ([20.183](../bugs/bug-20.183-repeated-key-is-duplicated-across-upgrade.md)). Those records also carry the new salt ([21.201](../bugs/bug-21.201-old-backup-repeats-key-from-after-the-upgrade.md)).

## Cost

A device drained 30,000 blobs of 200 bytes, once without the table and once with it. Its database grew from 1,254 to 1,341 bytes per blob, and its writes from 182 to 188 MB.
The rows have random keys, so a much larger table may cost more writes. That is not measured.

## Keys on the disk

A key stayed in its record after `prune`, and apps put file names into keys. The `sent` and `delivered` events name the key, also in another process and after a restart, so it cannot go earlier than
its blob. `prune` now erases both, once the blob is `delivered`. It also passes once over the records that earlier releases have pruned, in bounded steps. A keyed hash of each key stays,
which recognizes a repetition. With the directory's secrets, it can confirm a guess.

## Checks

Half of the simulator's sends repeat a key of another ID of their directory if one has the same bytes. The oracle requires a `Duplicate` exactly for those.
