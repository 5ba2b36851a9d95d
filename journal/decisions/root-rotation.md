# Rotating the root of trust

## Problem

The relay URL pinned the certificate authority and the signing key, and `set-relay` refused any other signing key. Both keys are in the
operator's directory and in each backup of it. After a leak, or the theft of one gateway certificate, the only remedy was a new relay, and linking every device again.

## Options

These were compared on paper. Only the last was built.

| Option | Why not |
|---|---|
| A fixed relay ID in the URL, and no signature | Whoever can get a URL to the app becomes the relay. Before, such a URL could only stop a device. |
| The signing key signs its successor | That key must be online for `rotate-key`, and the thief of a backup could sign a successor too. |
| An offline root that signs an intermediate authority and a delegated signing key | A leaked intermediate stays valid: devices ignore validity dates, and a thief can withhold a revocation list. So the URL must change anyway, and each handshake would verify a longer chain for nothing. |
| **The URL pins the working keys, and a root key that only signs successors** | It adds 131 characters to the URL, and 128 more per rotation. Connections do not change. |

Each rotation replaces the root too, so one procedure covers both leaks. The URL keeps all earlier roots, so a sleeper needs only the newest URL.
A relay of 0.3.0 has no root. Its signing key, which its devices pin, counts as the first.

## The overlap

- **TLS.** The old authority signs the new one's key, and each process presents both. So one rolling restart is enough, where a first round
  that only adds trust would need two. Path validation ignores the old root's path length constraint, as RFC 5280 allows for a trust anchor.
- **The relay key and the notifier's** carry two signatures. The alternative was to select one by the device's access token, which would have put the
  rotation into the gateway's router. A key without a second signature is stored as before. I missed that devices store the
  relay key too; the fixtures of the releases failed, and devices now keep only the signature that they verified.
- **The token** rotates with them. It has leaked too, and `old_token_connections_total` then counts the devices that lack the new URL.
- **Link codes** name the relay by its first root. With the signing key, as at first planned, a member with the old URL could not have added a device with the new one.
- A device discards its relay key when the signing key changes, because the thief could have signed one with the highest epoch.

`verify` uses the operator's old certificate, as the thief would, and fails while any node or the notifier accepts it.

## Backups and open rotations

The first version compared a directory with the cluster by tokens and relay keys only ([35.1](../bugs/bug-35.1-outdated-backup-destroys-root-key.md), [35.2](../bugs/bug-35.2-root-rotation-keeps-leaked-secrets.md)).

| Question | Option | Result |
|---|---|---|
| How a command learns a node's authorities | A field in its report | Rejected. A node that refuses the certificate sends no report. |
| | **The chain in the TLS handshake** | No message and no further connection. Gateways learn the notifier's in the same way. |
| Which key in the offline file may sign | The previous one only beside `previous-tls.pem` | Rejected. After a `start` whose directory was lost before any deployment, no rotation would ever be possible. |
| | **Any, if the running cluster confirms the directory; the file only grows** | The new chain includes the abandoned root, so a device that got that URL follows too. |
| A token rotation is open | Refuse `start` | Rejected. It delays the answer to a leak, and locks out dormant devices first. |
| | **Append a third token** | `finish` revokes both earlier ones. |

Wrong guess: that a later authority is one whose predecessor is the directory's. Two copies of a directory can each start a rotation, and then both succeed the same authority.

## What remains

If the root itself leaks, the thief can sign a URL too, and the app's delivery route decides. `cluster_secret` and the storage keys do not rotate.
