# Review of the cell format for shared writes

A model that did not design the format reviewed its specification and prototype. This is an argument, not a proof.

## Format

A *run* is 8 to 64 consecutive full fragments. `i` is the index in the message, `j` the offset in the run, and `salt` that of the first record,
which only the pairwise first cell carries. `CTR(key, n)` is 974 bytes of AES-256-CTR from byte 974 n.

```
fields_j = 3 (1) || 64 kind + j (1) || message_id (8) || i (2) || count (2)
seed     = H("run seed", 32 random bytes || salt || fields_0 || data)  (16)
body_j   = fragment_i xor CTR(H("run content key", seed || salt), i)                  uploaded once
masked_j = body_j xor CTR(H("gateway mask key", cipher_key || mailbox_id || seed), j) by the gateway
stored_j = masked_j xor CTR(H("node mask key", cipher_key || mailbox_id || seed), j)  by the coordinator
cell_j   = H("shared hint", hint_key || cell_id_j) (4)
           || AES-256-GCM-SIV(H("shared header key", cipher_key), nonce cell_id_j[..12],
                              associated data cell_id_j || stored_j, fields_j || seed) (46) || stored_j
```

## Findings

The review found no break of confidentiality, of integrity, or of the unlinkability of stored cells.

| Property | Argument |
|---|---|
| Content | The seed leaves the device only under a link key. The salt alone opens nothing. |
| Key stream reuse | The seed covers the data and its position, so a repeated generator repeats a key stream only with equal plaintext. Otherwise it takes a collision of 128 bits under one salt or one link key. |
| Hash inputs | Every input has a fixed length except `data`, which is last. Each use has its own label. |
| Integrity | The pairwise tag covers the cell ID, all stored body bytes, the seed, `i` and `j`. The salt is pairwise too. So another recipient, who knows seed and salt, can forge nothing. |
| Nonce reuse | Retries repeat the nonce. GCM-SIV then reveals only whether two attempts are equal. Plain GCM would leak its authentication key here. |
| Nodes and disks | Mask keys, digest, hint and header all depend on the link key. No stored byte is encrypted under the write key. |
| Gateway with disks | It knows `masked`, but the node key is sealed, so it cannot search the disks for it. |
| Changed bodies | The sealed digest makes the coordinator refuse them. A gateway can thereby force ordinary cells, which costs only uplink. |
| Forward secrecy | A recorded body opens with any one recipient's link key and its recorded cells, as that recipient's copy did before. A recipient stores seeds only with incomplete fragments. |

## Limits

- The salt adds nothing against a member that has it, such as one removed during the upload, and nothing to a transfer whose first record has no blob, where it is zero. The seed's 128 bits remain.
- Gateway and node see where runs begin and end, and so where large blobs do in a backlog. The gateway knows that requests have equal content.
- A member can recompute `body`. With a gateway's recording it identifies the sender's address exactly, which took timing before.
- The tag does not cover the mailbox ID. A node can copy a cell to the same device's mailbox of another epoch, where it authenticates and decrypts to garbage.
  That should fail the record's check and lead to repair, like a dropped cell. Adding the mailbox ID to the associated data rejects the cell at once, at no cost, and the format now does.
