# Review of the cryptographic protocol

This is a review by a model that wrote none of the code. It is not a human audit and includes no
formal proof. The protocol needs both before it protects real users.

## Scope

Every claim of `docs/protocol.md` and `docs/threat-model.md` about devices, against all of
`sorrel-wire`, all of `sorrel-sync` and the store encryption of `sorrel-client`. The relay, the gateway
and TLS were not reviewed, apart from how a node seals pushes.

Findings 1 to 11 and 13 each have a test in `sorrel-sync` that failed before the fix. Most are in
`src/device/tests`, and drive one real device with messages from modified peers. The tests of finding
12 were written with its fix, and the share encoding in finding 10 has none of its own.

## Fixed

| # | Severity | Finding | Fix |
|---|---|---|---|
| 1 | High | A removed device's counter-removal could omit the additions that its remover made. That voided the members, whose `Keep` entries were then void too, and emptied the group. | A member discards such an entry and removes the target itself. See below. |
| 2 | High | A counter-removal with a nonexistent head and a high `contiguous_seq` stopped every member from writing `Keep`. The remover's sent blobs then never reached a sleeper. | Only a member's `contiguous_seq` counts. |
| 3 | High | A removed device could store 1,024 entries on each member, and more through devices that it added. A sleeper trusted its statuses, because it was a member until that backlog applied. Members then spread the entries, and once the roster exceeds one message no device can join. | A sender is trusted only if it is a member after the backlog. From others, only valid entries and one removal per target are stored. |
| 4 | High | One cutoff could have 17 MB, or a sequence number that overflows the repair arithmetic. | At most 128 heads and 1,024 entry IDs, and no sequence number above 2^48. |
| 5 | Medium | A gateway could replay a subscribe request and splice the two streams, since a push was bound only to the request and its index. It could drop cells unnoticed and deliver `caught_up` early, which admits a removed device's later records. | Each push is chained to the nonce of the previous one. |
| 6 | Medium | The last status of a removed device could claim that every member had acknowledged a stream. The recipient then pruned records that another member lacked. | Its aggregates are ignored. |
| 7 | Medium | A member could name mailbox generation 2^32 - 1. The peer adopted it and could never move again, so the member kept the write key after its removal. | A generation above 256 per roster entry is rejected. |
| 8 | Medium | The identity secret covered neither device. A card that copied another's X25519 key was credited with that device's cells, and after its removal they were ignored. | Both device IDs are hashed in. |
| 9 | Medium | A device ID covered only the two public keys. Of two cards with one ID, each device used the first to arrive, with its home mailbox and introduction secret. | The ID is the hash of the whole card. |
| 10 | Medium | Memory and CPU: a status of 17 MB decoded to about 850 MB of absent shares, and 2,048 copies of one `Create` entry made a joining device verify the roster 2,048 times. Both figures are computed, not measured. | Shares are a map, control messages have at most 4,096 cells, and deferred entries are deduplicated. |
| 11 | Medium | For `release_after`, a removed device could fill members' storage with orphans, under its own ID or invented ones. | Its records are dropped unless some that its removal keeps are missing. |
| 12 | Medium | A pruned record kept a plain hash of its blob. It confirmed a guess of a short blob, such as a PIN, to a thief or a later member, which forward secrecy claimed to prevent. | A 16-byte salt that is pruned with the blob. A blob of 800 bytes still takes one cell. |
| 13 | Medium | A device whose removal turned out void wrote a `Keep` of that removal, which is valid only if it is void. Breaking that cycle voided every later removal of it by a device that it had added. A simulator seed found it. | A `Keep` does not count for its author's own removal. |

A fourteenth, of high severity, was found later: an accomplice that disputes the remover's addition
([forks-and-removal.md](forks-and-removal.md#cycles-in-the-roster)). One of low severity was fixed later too: the holder of a
link code could grow incomplete introductions during one long connection. They are now trimmed after twice a mailbox's worth.

## The counter-removal

Owner A adds B and R, and removes R. R removes A and omits the addition of B. As a set of entries, this
equals the case in which A is the thief, adds B after its removal, and R is the owner. The options,
argued on paper:

| Option | Result |
|---|---|
| The earlier-admitted party's removal vouches for its own entries | A thief with the founder's phone adds a device after the removal and reads all later blobs. It trades lost availability for lost confidentiality. |
| A void device's `Keep` of its own addition counts | The same, for any thief. |
| A removal keeps the causal past of its author's addition | Sound, but it does not protect devices that were added after R. |
| Forbid counter-removals | A thief who acts first owns the group. |
| **B discards the entry and removes A itself** | Chosen. Only B knows that it was a member before. The members are the same as after an honest mutual removal, and a thief's device that does this convinces nobody. |

## Not fixed

Each is stated in the threat model, except the last three.

| Severity | Finding | Why it stays |
|---|---|---|
| High | If only sleepers remain, a counter-removal voids the remover's blobs and entries that they have not read, including the removal of a second stolen device. It has no deadline for a sleeper. | A sleeper cannot order two signed entries without a trusted clock or an ordering service. |
| Medium | A removed device that fills a sleeper's mailbox or its 4,096 deferred entries first can keep the removal out, and the sleeper accepts its later writes. | The blind relay cannot revoke a write key. |
| Medium | A signed relay key never expires, so a gateway can withhold its successor. A device that has seen the successor stores it and never goes back; that part was fixed after the review. | Devices must connect with a wrong clock. |
| Medium | A member can fill storage or the roster, name false aggregates, and get a second share by asking. | Members are trusted with availability. |
| Low | A node can withhold statuses to delay a key exchange, and replay cells to make a lost holder look alive. | It can delete the cells anyway. |
| Low | The author's device can derive a pruned blob's salt again. | A random salt would double a blob that a restored device sends again. |
| Low | Resuming one snapshot of a running process twice repeats nonces. Hashing, read and SQLite buffers are not zeroized; the encoded peer state now is. | The state machine reads no random source after it opens. A restored or cloned directory is safe. |
| Low | Device IDs, entry IDs and the additive roster digest have 128 bits, so a member can make two of its own collide with at most 2^64 work. | It can already disrupt the group for less. |
| Low | Evaluating a backlog of 15,000 entries takes at least quadratic time, once per backlog. | Only a member, or a removed device that a sleeper still decrypts, can send that many. |
| Low | Entries sign no group ID. | A key joins two groups only if it is restored from a backup made before it joined. |

## Checked without a finding

- Every nonce is random, and each open draws a new seed from the operating system. Cipher keys differ
  by direction, so a cell cannot be reflected, and the cell ID is associated data.
- Labels are distinct and have at most 24 bytes. Under each, only the last part varies in length.
  Digests cover a re-encoding, so postcard's acceptance of overlong integers changes no ID.
- Verifying a run of records by its last signature is sound, because each hash covers the previous
  hash and signature. That also keeps the record hashes in an encrypted store's keys from confirming a
  guess.
- An old status changes only marks that never decrease. Key exchanges and the choice of key follow the
  newest one alone.
- One share reveals nothing, and no share is at coordinate zero.
- No cell or request repeats a value across mailboxes: release keys and cell IDs hash the mailbox ID,
  and each mailbox has its own channel.
- No `Debug` output shows a key or a blob.
- In the library sources: AWS-LC rejects an all-zero X25519 result and an Ed25519 scalar that is not
  reduced, `hpke` checks lengths and the X25519 result and zeroizes its exporter secret, and postcard
  gives no size hint for a sequence that is longer than its input. BLAKE3 was taken as specified.

## Second review

This too is a model's review, by one that wrote none of the reviewed code. It covers every change to `sorrel-sync` and
`sorrel-wire` from commit d6e41eb through the upload of history for a new device, mostly by reading. *Reproduced* means that a
unit test with one real device showed the failure.

| # | Severity | Finding | Result |
|---|---|---|---|
| 15 | High | A cutoff named only the end of a run of orphans. A sleeper with the `sent` records before that run could not follow the chain, and neither device serves orphans. The incomplete cutoff was reproduced; the loss is argued on paper. | Fixed: it names the run's parent too. |
| 16 | High | Of two removed devices, one voided the other's removal with a counter-removal. The other then removed the member whose `Keep` upheld it, and was the only member. Reproduced. | Fixed for members that have both removals: they drop such an entry unless a member passes it on. |
| 17 | High | Staged admission did not stop an accomplice at a sleeper that learned of the remover in the same backlog. The removed device and its accomplice were both members. Reproduced. | The remover now removes both. Until then they are members. |
| 18 | High | A pruned original copy was accepted from any author. A removed device could replace its kept blobs with their headers, which the recipient applied. Reproduced. | Fixed: only from the adder, until the history is complete. |
| 19 | Medium | A replayed cell or status restarts a superseded key's retention, so a node can prevent its erasure. | In the threat model. A clone's status can look equally old, and erasing its key would lose `sent` blobs. |
| 20 | Low | The spool applied a pruned copy of a record before a copy with the blob. Reproduced. | Fixed. |
| 21 | Low | The spool keeps duplicates until a drain completes, so a gateway or a node can grow it without a bound. Reproduced. | Fixed: beyond 128 MiB, arrivals are stored by ID. |
| 22 | Low | A removed device that keeps an old mailbox full starves a backup's blobs there. | In the threat model. |
| 23 | Low | A status passes on only the highest missing head, so finding 15 remains for a remover that has only heard of the run. Two orphans with one missing parent also drop that parent from the cutoff. | Fixed: a status names four positions per stream, orphans included, holders serve orphans, and the parent stays. |
| 24 | Low | A false or lost head now reaches every member, and each reports `waiting` until all others have answered. | Fixed for heads that are passed on as missing: only a joining device waits for them. A member that claims to hold a false head still causes it. |
| 25 | Low | A lost member that once acknowledged the history counts as its second holder, so a new device gets no upload before the redeposit. | The later blobs no longer depend on it ([lost-history.md](lost-history.md)). The history itself is lost if the author is lost too. |

No finding in: the lease arithmetic, delayed acks (none precedes its commit), the order of spool steps and roster entries,
reassembly, own-blob reads, the relay tag, zero-copy decoding and the HPKE receiver. No change reuses a nonce or a key, and none was
found to duplicate or reorder a blob. A false `roster_length` selects which cycle is decided first; no use of that was found, and
none is ruled out.
