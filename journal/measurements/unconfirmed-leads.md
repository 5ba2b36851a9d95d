# Leads that were seen once

Models saw these while they tested other things. None has been repeated with a control.

| Part | Observation |
|---|---|
| Planner | `status --wait` failed on an idle cluster of four nodes that were 61 to 80% full. No shard moved. Six repetitions with other mailboxes passed. |
| `promise-check` | With `--volumes`, seed 26072, a stopped device died of SIGHUP as the launching shell exited. The seed passed in the foreground. |
| Custody | A mailbox refused sends for 70 s with two holders online, and a `handover` failed with all members online. Three replays of each passed. |
| Client | By the source, `send` can fail without saying that its blob is queued, and `wait_until_sent` can report a later blob's refusal. |
| Client | A child of a credit command that had timed out seemed to keep running. |
