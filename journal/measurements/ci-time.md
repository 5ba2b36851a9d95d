# The duration of CI

**Problem.** `.ci/run` took 812 s of a budget of 900 s on 32 cores. Its steps ran one after another, and most of them
wait for timers or use one or two cores.

**Decision.** `.ci/Makefile` lists the steps with their dependencies, and Make runs them concurrently. What remains is one
chain: building the tests, then running them. No check was dropped or shortened. Below 16 cores the steps stay serial and
share one target directory; that mode has not been timed.

Two runs from a fresh clone, both passing. Neither had the machine to itself, so the time on an idle one is not known.

| Step, in seconds | Starts after | Load average 70 to 650 | Load average 25 before the run |
|---|---|---|---|
| `install-tools` | | 199 | 115, with Debian's packages present |
| `lint-workspace` | | 548 | 220 |
| `lint-peer-driver` | | 262 | 182 |
| `build-tests` | | **616** | **396** |
| `lint-scripts` | the tools | 95 | 76 |
| `build-bindings` | the tools | 531 | 395 |
| `test-workspace` | the build | **302** | **244** |
| `check-promises` | the tools and the build | 66 | 52 |
| `test-operations` | the same | 47 | 46 |
| `test-bindings` | both builds | 37 | 31 |
| The whole run | | 919 | **641** |

The second run used 6,520 CPU-seconds, about a third of the machine. It also had no incremental compilation and no
optimization of Clippy's dependencies; neither was timed by itself. Five test executables take 182 of its 244 s: `simulation` 74,
`devices` 48, `cluster` 25, `run` 18 and `replication_model` 16.

| Rejected on paper | Reason |
|---|---|
| One target directory for concurrent builds | Cargo locks it, so they would take turns. |
| `cargo nextest`, which overlaps the test executables | The simulators would use every core beside the tests with real servers. It is the next step if 244 s become too long. |
| No optimization of dependencies in the tests | They run real cryptography and storage. |

## Timeouts under the load of the other steps

**Problem.** With all steps at once, a test took three to four times as long as in a run of `test-regressions` alone. In one run, `cluster drain` and `cluster remove` exceeded the 120 s of two tests of `cluster`.

| Condition for those two tests | Result |
|---|---|
| None | Both pass, the longer one in 64 s. Each of its first 256 moves waits 3 s for offers, 16 at a time. |
| Two cores, shared with ten busy loops | Both pass, in 68 s |
| 100 ms added to each fsync | Both fail as in CI. The leader starts 2 to 4 moves a second to the end, and no stall occurs. |

So the cause is the disk's latency. The first guesses, a lack of CPU and a fault of the planner, were wrong.

**Decision.** The executables `cluster` and `devices` get a private tmpfs, as each regression test has. In that run, 13 tests of the second took over 60 s. Nodes and devices on a real disk remain in the crates' own tests, the bindings' tests, the promise check and the documents' sessions.
`test-workspace` and `test-regressions` take turns, and the builds that run beside tests have a niceness of 10. No limit or workload has changed.

## Two failures of the next run

| Test | Cause | Change |
|---|---|---|
| `test_work_until_a_node_votes_is_linear_in_the_shard_count` | A rejoin that waits for a CPU lasts longer and uses more CPU time. With 4,096 shards it took 1.6 to 1.9 s in eight runs, 3.3 s beside 30 busy loops on three cores, and 1.5 s there with a high priority. | The test has that priority. |
| `test_failed_reads_do_not_discard_the_write_ahead_log` | A gateway of 0.2.0 kept running after a SIGTERM that was sent right after its start. Why it missed the signal was not traced. | The two tests that started a gateway only to stop it leave it down. |
