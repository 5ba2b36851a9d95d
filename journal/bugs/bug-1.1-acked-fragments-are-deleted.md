# 1.1 Acked fragments are deleted

## Found by

A model that tested the device protocol, and one that tested devices with an extension.

## Symptom

A laptop had read a part of a photo. Two processes, or lost acks, then repeated cells of over 128 completed messages. The photo became
`sent`, and the laptop was `synced` without it.

## Cause

Each duplicate began a new incomplete message, and `Reassembly::sweep` kept the newest 128 per sender. It deleted the photo's
fragments, which the sender counted as confirmed, and recorded nothing.

## Fix

`reassembly/cleanup.rs` deletes a message only when a fact shows that it is superseded. The hard case is a message without its first
fragment, since its ID derives from the custody secret. The device then asks the sender for its last *signed* record, and deletes the
fragments once it has every record through that one. It asks with `has_heads = false`, which 0.2.0 answers too.

Beyond 131,072 fragments of one sender, the device records a gap and is `waiting` until that answer. The sender's removal turns the gap into `LostHistory`.

| Rejected | Why |
|---|---|
| Compare the fragments with stored blobs | Two blobs can share those bytes. |
| Wait for any later status | It names the last uploaded record, and an upload's first batch can fail alone. |
| Derive the message ID from the record | An upload that 0.2.0 has begun would continue under another ID. |

Other places that drop acked input were read. Unverifiable orphans become claims, and claims beyond the limit keep the highest. Cells that
do not decrypt or parse, and forged records, come only from a damaged or modified party, and are left to the sender's probe.

## Cost

A table and a singleton in `device-entries` 3. One poll and two full statuses after a drain that leaves an unidentified message; the device then
also waits for that sender's queued blobs. A directory in which 0.2.0 has already deleted fragments is `synced` until the sender answers:
its leftovers look like the harmless duplicates in other directories.

## Test

`fragments::keeps_a_partial_blob_*` in the simulator and `device::fragment_tests` fail with the old sweep, and pass now.

With the old sweep, `sorrel-sim simulate --profile backlog --seed 0 --count 300` fails 6 seeds (2%) with `premature synced`: 56, 118, 163, 177, 186
and 247. The first two forms of that profile failed 0 and 1 of 300. Their senders stayed online, and a status led to a repair.
Those seeds are from the commit of the fix. By c8bab32 the same range failed only seed 97, which is outside of the 40 that CI runs. So each run of that
profile now ends with one more backlog in a converged group (`check_final_backlog`). The range then fails 31 seeds (10%), among them 8, 12, 14, 30 and 34, and none with the fix.

The revert has two parts: the old sweep replaces `delete_superseded`, and `CompletedMessages::contains` returns false. With only the first, no seed of c8bab32 was falsely `synced`.
The counts omit 119 seeds that end earlier with `leftover fragments`, since the old sweep kept up to 128 superseded messages.
