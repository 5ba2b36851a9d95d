# Who may evict, and how the relay checks it

## Problem

30% of 8 million devices are dormant and each gains 200 blobs a day. The relay may drop a copy only when
two other devices hold the record, and it cannot see devices.

## Options

These are arguments on paper. The measured results are in `docs/testing.md`.

| Option | Why not |
|---|---|
| The relay evicts by age or pressure | Needs a time per cell on disk, and breaks the two-holder promise. |
| The relay checks two holders' signatures | Needs keys registered per mailbox, which a sleeper cannot update and which reveal the group size. |
| Only the author releases | A dead author's cells pin a sleeper's quota forever. |
| 2-of-n shares of a secret from which the release keys derive | Chosen. The relay checks one hash. |

A goal of storing 5% of what keeping everything would take was dropped before the first commit: 34 to 56%
of dormant devices have fewer than two active peers, so the promise forbids evicting for them.

## Decisions within the chosen design

- **The author releases on an acknowledgment, without shares.** It can derive its own secrets anyway, so
  a share sent to it would prove nothing to the relay and cost 48 bytes per record. Shares move only when
  another holder takes over.
- **The custodian pulls shares.** Pushing them to a designated second holder saves a round trip, but needs
  two devices to agree on who is designated. A custodian that pulls stores the secret, and from there runs
  the author's release code for every sleeper.
- **Takeover by rank instead of designated holders.** Each holder waits 2.5 `release_after` plus an eighth
  per rank, and stops when it hears that the stream is settled. No election is needed, and any number of
  holders may be dead.
- **No attempt numbers.** The first plan sent a copy again under a new attempt number when a probe said
  `removed`. Every holder would then have to learn every attempt in order to release it. Instead the author
  polls, and the recipient repairs. A redeposit uses keys that only its depositor knows, so it stays in the
  mailbox if that device is lost; it stops at three quarters of the quota for that reason.
- **Shares over the Curve25519 scalar field.** Bytewise GF(256) needs a small coordinate per device, which
  concurrent additions cannot agree on. GF(2^128) would halve a share to 16 bytes, with arithmetic of our
  own. The scalar field comes from a library that was a dependency already, and a blob of 800 bytes still
  fits one cell.
- **The holder check slows down with the number of holders.** A fixed period would cost a group of 50 with
  one sleeper about 100 cells per period for as long as it sleeps. With a period of `release_after` times
  the number of holders, the group as a whole spends about two.
