# The relay stores uniform cells, one copy per recipient

## Problem

The relay must deliver to groups of 2 to 50 devices without its storage or logs showing a sender or a
group. Encrypting the content is not enough: whatever two mailboxes have in common pairs them.

## Options

The percentages come from a model that was run before the first commit: one storage snapshot of 40,000
dormant mailboxes, two per group, in which an analyst pairs each mailbox with its nearest neighbor. The
other entries are arguments on paper.

| Decision | Option | Result |
|---|---|---|
| Fan-out | One stored body, or one request for all recipients | Cheaper by the group size, and it is the membership list. Rejected. |
| Fan-out | Separate ciphertext and a separate request per recipient | Chosen. The reference mix has a mean fan-out of about 4.2. |
| Stored unit | Exact sizes, or 6 size classes | 100% paired, even with the order removed: the histogram is enough. Size classes were the first guess. |
| Stored unit | Uniform cells, one eviction schedule per group | 29% paired. |
| Stored unit | Uniform cells, an independent schedule per mailbox | 0.1% paired. Chosen. |
| Stored unit | The same, in an engine with a sequence number per entry | 100% paired, so the store must not keep them. |
| Routing | The client or the gateway picks the shard | Saves a hop, and the set of shards that a connection writes to identifies its group. Rejected. |
| Routing | A gateway that cannot open requests, and a coordinator that cannot see addresses | Chosen, as in Oblivious HTTP. |
| Authorization | Keys registered per mailbox or per sender | A stored pseudonym, and the group size. Rejected. |
| Authorization | `mailbox_id = H(H(read_key))` | Chosen. A node stores no key. |

## Details decided while building

- **A signed HPKE key instead of a pinned one.** With the HPKE key in the relay URL, a rotation would cut
  off a device that sleeps through it. The URL pins a signing key, and the gateway hands out the current
  HPKE key with its signature.
- **Random nonces on channels.** A counter would be smaller, but two coordinators answer under one
  channel key when the gateway hedges.
- **An index in each push's associated data.** Without it a gateway could drop a push and pass the
  `caught_up` after it, and a sleeper would apply a removed device's blobs.
- **postcard for every encoding.** About forty types cross a wire or reach a disk. A hand-written codec
  would avoid one copy of each cell, about 0.03 µs against 0.4 to 0.5 µs for TLS, and would be the largest
  parser in the project. Varints also keep acknowledgments small enough for the padding of a data cell.
- **A `sorrel-net` crate.** Nodes, gateways and clients need the same TLS setup, link framing and
  configuration loading. In `sorrel-wire` they would pull Tokio into the sans-IO device protocol.
