# Leads that were seen once

Models saw these while they tested other things. None has been repeated with a control.

| Part | Observation |
|---|---|
| Planner | `status --wait` failed on an idle cluster of four nodes that were 61 to 80% full. No shard moved. Six repetitions with other mailboxes passed. |
| `promise-check` | With `--volumes`, seed 26072, a stopped device died of SIGHUP as the launching shell exited. The seed passed in the foreground. |
