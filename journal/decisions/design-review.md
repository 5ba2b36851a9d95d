# Design review

Models that had not written the code read it as a newcomer would: crate boundaries, files with several jobs, duplicated
logic, dead code, names and stale documentation. [library-contracts.md](library-contracts.md) has the assumptions about
libraries, and [promise-check.md](../measurements/promise-check.md) the black-box check.

## Defects

`cargo test NAME` runs the regression test, unless the row gives a command.

| Finding | Outcome | Test |
|---|---|---|
| A server panicked if neither its log nor standard error was writable, because the logger reports that with `eprintln!`. | The line is dropped. | `without_a_writable_log` |
| `cluster up`, the notes app and the simulators panicked on a closed pipe. | They write through functions that do not panic. | `without_standard_error`, `closed_standard_output` |
| `cluster up` saved a size that nodes reject, which prevented later starts. | It shares the check of `create`. | `rejected_size` |
| `cluster.json` named the default data directory, whatever the configuration said. | It names the configured one. | `configured_data_directory` |
| `recv --follow` retried silently without a terminal. | It prints the cause. | `follower_without_terminal` |
| `--storage-key-file` read a file of any size. | It reads 1 KiB. | `only_with_its_key` |
| Opening a device on a full disk reported an I/O error. | It reports full storage. | `shared_memory_file_cannot_grow` |
| Six errors printed their cause twice. | Once. | `cause_once`, `error_that_prints_its_cause` |
| `add`, `remove` and `status` did not report that the relay had refused a roster change. | They do. | `refuses_roster_change` |
| A small gateway's retry budget covered nearly all its writes. | It is [mostly proportional](pods.md#on-1000-machines). | `retries_a_small_share` |
| Map deltas were installed unchecked, and an inconsistent map stopped every later start. | They are checked, and the node asks for the complete map. | `gossip::` |
| One unreadable block of a run stopped the node at every restart. | It is [repaired as damage](unreadable-blocks.md). | `unreadable_` |
| A slow disk shed acks together with appends, and a shed ack lost its credit. | Removals have a reserve, and credit counts first. | `removals_have_a_bounded_reserve`, `cold_reads::` |
| A saturated node served no control request. | It serves one per flush. | `control_plane_is_served` |
| Subscriptions never returned to a restarted node. | They [do](subscription-rebalancing.md) after 30 to 60 s. | `displaced_subscriptions` |
| Only the open-file limit bounded a node's unauthenticated handshakes. | At most 4,096. | `closes_the_oldest_idle_handshake` |
| `compare-peers` took a wrong payload for overload, and lowered the rate. | It fails. | `.ci/run test-benchmarks` |
| The release archive's `sorrel` had the simulator's seeded defects compiled in, switched off, through feature unification. | `scripts/build-release` builds it alone and checks its features. `sorrel demo` passed once from the archive. | `.ci/run check-release-features` |
| An author polled an online recipient about every 90 s for as long as that waited behind a gap; simulator seed 116362 reached the livelock limit. | The interval grows to about 100 minutes. | `backs_off_from_an_online_peer` |
| Opening a device ignored a failed or skipped checkpoint, so a recovered commit could stay unsynced while its key was reported as durable. | The log is [synced explicitly](client-storage.md#assumptions-about-sqlite). | `failed_wal_sync`, `syncs_wal_once` |
| `cluster status` said that a map had reached 0 nodes if it changed during the survey. | It shows the newest version that a node reported. | `newest_reported_version` |
| A kill during `write_file_atomically` left a temporary file, which could hold keys. | The next write in that directory removes it. | `atomic_write` |
| The aged audit drew release delays from a wider range than devices use. | Fixed and [measured again](../../docs/storage.md#audit). | |

## Structure

No server crate depends on the device protocol, and no dependency was unused.

| Finding | Outcome |
|---|---|
| Files with several jobs: `session`, `receive` and six more in `sorrel-sync`; `node`, `server`, `map` and `control/status` in the relay; the gateway's `server`; the command line's `cluster`; five of the device simulator; the load generator's `device` | Split by concept. |
| Logic written more than once: push nonce chains, version checks of JSON files, seed sweeps, size checks, output functions, write counters, the construction of stored records, the benchmarks' release build | One implementation each. Two benchmarks keep their own nonce chains. |
| The seed sweeps had their own thread pool. | They use rayon. |
| The relay simulator took its clock and trace from inside the device simulator. | Both use `sorrel-sim/src/engine`. |
| Key leases and liveness were updated twice per commit, and each stored record discarded the missing ranges of all streams. | Once, and only for a stream with a gap. |
| Dead or redundant code: `Store::list_metadata`, `query_cluster_status`, `Observation::RemovalApplied`, and `HomeCopy::IfUnread`, which left two cells in a sleeper's mailbox at each start of a peer | Removed. |
| No test held the gateways' share during repair, and the relay simulator had no `log-position` file. | Both are tested. |
| `GatewayAddress` also named nodes, and a few function names were ambiguous. | Renamed; the type is `HostPort`. |
| `benchmarks/peers/postgres.sh` had not run since its directories were renamed. | One run at 500 sends/s passed. |
| The documentation named Git tags that do not exist, and lacked the options of `cluster up`, three workloads and five configuration keys. | Corrected. |

## Left as it is

| Finding | Reason |
|---|---|
| The methods of `Device` are spread over more than 30 files. | The steps of a commit share one transaction and one state, which separate types would pass to every call. |
| The public `Status` and the message `Status` share a name. | No file uses both. |
| `sorrel-net` also holds configuration, files and process setup, so an app compiles them. | They are small, and the servers use all of them. |
| `cargo build --release` of the whole workspace still unifies the `simulation` feature. | No option of `sorrel` reaches that code. `cargo install` and the archive leave it out. |
| The gateway and the node each have a token bucket. | One runs on `Instant` and starts full; the other runs on virtual time and overdraws. |
| The client and the store each sync a new directory's ancestors. | The only crate that both use has no I/O. |
| The fuzz targets and both simulators each build a store, a member list and a relay key. | A few lines each, with different values. |
| A node's address cannot change, because it is in the replicated map. | Add a node at the new address and remove the old one. |
| Each process speaks one protocol version, and one more counter in `NodeStatus` needs a new one. | A fixture detects the change. ALPN and the upgrade path allow negotiation. |
| A kill before the first byte of `write_file_atomically` leaves an empty temporary file. | It cannot be distinguished from one that a concurrent writer is about to lock. |
| An unreadable subdirectory fails a whole run of the notes app. | The error names it, and nothing is lost. |

These findings of the device protocol are open. Each needs a restored backup, a clone or a hostile party.

| Finding | State |
|---|---|
| The start of skipped history can appear late, if a restored author brings back only that part. | It looks like a new branch with the same numbers. Not reproduced by a test. |
| A backup that knows no remaining member waits until one writes, and for days after a removal. | A [contact list](stale-copies.md#finding-the-group) fixed it at the cost of a permanent cell per device. The simulator's schedule makes members write instead. |
| A removed device that keeps an old mailbox full starves a backup's blobs there. | [Finding 22](cryptographic-review.md#second-review); no fix was tried. |
| A connected clone in a silent group misses what the other clone has read. | Polls would end the silence of idle groups. |
| A replayed cell delays the erasure of a key. | Finding 19. Erasing the key could lose a clone's sent blobs. |
