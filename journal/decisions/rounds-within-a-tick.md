# Rounds within a tick

**Problem.** On 30 machines at 40,000 sends/s the median confirm was 42 ms, against 16 for a bare probe beside the load. The new stage metrics show where a write waits. They are means in ms:

| Input age, three times | Request to its write | To the commit | Commit | Vote to its write | Answer to its write | Gateway ticks | Dispatch to response |
|---|---|---|---|---|---|---|---|
| 2.9 | 2.5 | 3.1 | 4.2, with an fsync of 0.4 | 0.7 | 3.9 | 2 × 1.2 | 34 |

The thread polled only two or three times per tick, so its rounds took 1.9 ms. Each preceded a commit or a write, and so delayed every message. A tick of 3.6 ms also recurred only every 5.9 ms, because the
first round's work came on top. Packets cost latency too: our load doubles that network's round trip.

## Options

`benchmarks/tick-model`, whose constants were estimated before those metrics existed. Counts are per node and second.

| Schedule | Confirm p50, ms | Writes to all peers | Commits | Rounds |
|---|---|---|---|---|
| No ticks, one fsync | 14.2 | | | |
| One write per tick of 3.6 ms, as before | 34.3 | 200 | 200 | 485 |
| A tick of 2 ms; of 5.3 ms | 32.3; 40.0 | 280; 136 | 280; 136 | 671; 314 |
| The write waits for the commit up to a whole tick | 35.5 | 188 | 188 | 456 |
| Another write after a late commit | 33.3 | 226 | 211 | 560 |
| A write in each round | 34.1 | 438 | 191 | 438 |
| Ticks that start together on all machines | 34.6 | 198 | 198 | 486 |
| Answers in each round | 33.6 | 192 | 193 | 461 |
| Polls 1.5 ms apart | 32.2 | 229 | 229 | 764 |
| Both | 29.8 | 231 | 231 | 767 |
| **Both, with a tick of 5.3 ms** | **30.9** | **170** | **170** | 736 |
| Both, with 7 ms | 32.5 | 133 | 133 | 722 |

Aligned ticks gain nothing: with one write per link and tick, a vote takes a whole tick instead of half a tick and a commit, and two if the request is late. Votes sent straight to the gateway would save a hop, but show it where a write goes.

## Design

- A node with open writes polls every 1.5 ms, and writes the links that have answers, at most eight. A coordinator has about four. Pushes, removals and repair wait for the tick's write.
- `peer_writes_per_s` is now a budget in both directions. If a tick's one write leaves room, requests and votes are written in the round that produces them. On three nodes a request then no longer waits for its coordinator's own commit.
- The default falls from 8,000 to 5,500, and a loaded tick lasts up to 4 ms instead of 3. That pays for the answers' packets.

## Measurements

`benchmarks/dilated-fleet --gateways 60 --dilation 24 --seconds 1.25 --dilate-cpu --fsync-us 600`, without a network, one run each on a machine with a load of 40 to 80. The link threads were on, and those already read every millisecond.

| Build | Confirm p50, p99, ms | Answer wait, ms | Packets per send; between nodes | Fsyncs per send |
|---|---|---|---|---|
| Before, seeds 2 and 3 | 18.7, 46; 19.1, 43 | 1.9; 2.0 | 10.1, 11.0; 4.9, 5.3 | 0.33 |
| Polls, and answers in every round | 15.8, 37 | 0.4 | 11.8; 5.8 | 0.35 |
| and 5,500 peer writes/s | 18.6, 44 | 0.6 | 10.7; 4.3 | 0.26 |
| **and answers at most every 1.5 ms** | 17.2, 39 | 0.6 | 8.9; 3.9 | 0.27 |

The last build with seed 3 had a median of 89 ms at a load of 107, with unchanged stages: its generator was starved.

The standard workloads for 15 s without LTO, alternating on a quiet machine. CPU is relative to the generator's in the same run, since the host's speed varied by 12%.

| Workload | Build | Confirm p50, ms | p99, ms | Relative CPU |
|---|---|---|---|---|
| 3 nodes, 7,000/s | Before | 18.2, 17.3, 19.2 | 85, 30, 35 | 0.295, 0.277, 0.283 |
| | With a tick of 3 ms | 14.4, 14.5, 14.7 | 32, 28, 29 | 0.292, 0.286, 0.291 |
| | **With 4 ms** | 14.3, 15.4, 14.5 | 25, 31, 27 | 0.281, 0.286, 0.285 |
| 30 nodes, 5,000/s | Before | 20.2, 17.5, 19.2 | 42, 28, 32 | 0.939, 0.861, 0.864 |
| | After | 16.2, 17.8, 17.3 | 29, 31, 31 | 0.857, 0.853, 0.894 |

### 30 machines

One short run each at 40,000 sends/s on the same machines. The second build has other changes too, and its hosts stole more.

| Build | Confirm p50, p99, ms | Probe p50, p99, ms | Nodes + gateways, µs |
|---|---|---|---|
| Before | 43, 172 | 18, 74 | 651 + 379 |
| After | 42, 228 | 21, 123 | 635 + 375 |

**The median fell only relative to the probe's, from 2.4 to 2.0 times, and one pair of runs does not establish that.** The model had promised 3 ms. The stages of the second run, as means in ms:

| Nodes | Input age | Request to its write | To the commit | Commit | Vote to its write | Answer to its write |
|---|---|---|---|---|---|---|
| All | 2.5 | 2.8 | 3.5 | 4.9 | 0.9 | 1.2 |
| The seven whose thread lacked a CPU for up to 3% of the time | 1.3 to 1.5 | 2.4 to 2.6 | 2.8 to 3.1 | 1.6 to 2.2 | 0.3 to 0.5 | 0.8 to 1.1 |
| The five that lacked it for 16 to 21% | 4.5 to 7.5 | 2.7 to 4.5 | 4.4 to 5.4 | 7.9 to 12.9 | 1.4 to 1.9 | 1.3 to 4.4 |

**What stands in the way.** An undisturbed node's stages add up to 12.5 ms, and the gateway's ticks to 2.4. Two half ticks, 5.4 ms, are the price of one packet per peer and tick. The rest follows the length of a round, and so the CPU per write.
The hosts' steal adds about 8 ms to the mean. A shorter tick [gained nothing beyond the noise](../measurements/where-the-time-goes.md#variants) on these machines.

`aperture.width = 1` saved another 0.8 packets per send in `dilated-fleet`, at the same latency. It is no default, since each coordinator would see more copies of a blob.

## Longer sparse ticks

Thirty nodes at 5,000 sends/s make more than one commit per send, and each costs about 400 µs. `dilated-fleet --gateways 4 --rate 5000 --devices 16000 --dilation 5 --seconds 4 --fsync-us 400`,
one run each at a load of 110 to 190, which spoiled the confirm times:

| Longest sparse tick | CPU, µs | Fsyncs; packets; wake-ups per send | Mean dispatch to response, ms |
|---|---|---|---|
| 5 ms | 1,665 | 2.2; 11.4; 5.9 | 10.7 |
| 8 ms | 1,449 | 1.6; 10.8; 4.3 | 11.9 |
| 12 ms | 1,340 | 1.2; 9.9; 3.4 | 12.4 |

It is now 10 ms on a node with ten or more peers. On the quiet machine that change alone took the 30 nodes from 1,790, 1,674 and 1,584 µs to 1,255, 1,262 and 1,237, and from 64 to 60 KB of disk writes.
The median confirm rose from 17.3 to 19.6 ms, and the p99 stayed at 30. **This spends the latency that the polls gained on CPU.** A small cluster keeps 5 ms, since three nodes would pay the same latency for a tenth of the saving.

## The gateway's windows

At the peak 0.5% of the writes are paced, which is the share of the large blobs, and 0.1 to 0.7% wait for the write window, all on the few gateways whose machine is starved. So neither window should set the p99 of small blobs on a healthy machine. The wait of small blobs behind large ones in a link was not measured.

Busy groups of 50 are heavy senders, though, and fell 15 s behind at 80,000 sends/s. The bulk window falls whenever the latency is 1.3 times the usual one, whatever the cause, and its least limit of 256 KiB was chosen for 12 ms.
At 54 ms that is 5 MB/s per worker, about what those groups send. This is computed, not traced. The least limit now grows with the usual latency, up to fourfold, and the gain of that is not measured. Letting the usual latency rise while the window is full was rejected on paper: it would also accept the queue that the bulk writes cause.
