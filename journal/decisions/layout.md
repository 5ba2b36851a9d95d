# Layout: crates, and what stays in them

## Problem

`sorrel-sim` was four programs in the largest crate. The store shipped its fakes, and most of the node's modules were one import
cycle through `Context`. Cache prefetching, `FlatTable`, a second HPKE implementation and several overload controllers had
no measurement of their own. The rule for the first three: what saves 2% of the CPU per confirmed send stays.

## Structure

| Change | Result |
|---|---|
| `sorrel-sim` is `sorrel-workload`, `-simulator`, `-load`, `-audit` and a command line | The simulators no longer depend on the `sorrel` crate. The load generator depends on them for its in-process enrolment. |
| `sorrel-store-fakes` | The reference model, the simulated disk and the manual executor. `UpdatePlan` became public, because the model shares it. |
| `node/context/` holds `Context` and its parts, and imports no component | The cycle had 13 modules. `subscriptions` and `sync` still import each other: a majority read is a pull, and a pull pushes what it stores. A trait with one implementation would only hide that. |

Left as it is:

- The `simulation` feature of `sorrel-sync` and the store's `inspect` need private state and formats. Neither has a seeded defect.
- `MeteredStream` is below TLS and asks the kernel for progress. `CountingStream` is above TLS and tracks the WebSocket library's buffer.
  They share only the forwarding methods of `AsyncWrite`.

## Prefetching, `FlatTable` and HPKE

The VM (AMD EPYC) has no hardware counters, and other work kept its load average at 70 to 170 on 22 CPUs. So the effect is far smaller than the
difference between two runs. A first try switched the prefetching every 60 ms and compared the CPU time of the periods: -1.6 ± 1.7%. It
was also wrong, since a saturated process uses its whole share in both.

The method that worked: a temporary release build (af98325, no LTO) draws for *each window, flush or channel* whether to use the optimization, and
sums the thread's CPU time and the items for each choice. The workload is `reference.toml` on tmpfs. The table has the saving as a share of the
CPU of nodes and gateways, with standard errors of 0.05 to 0.4 points. The machine was saturated in runs B and C, which opened ten times as many channels per send.

| Optimization | ns per item in A: with, without | A: 4,000 sends/s | B: 8,000 | C: as A, with `hashbrown` for `FlatTable` | Storm |
|---|---|---|---|---|---|
| `prefetch_inputs` | 4,504, 5,154 per input | **2.5%** | **2.7%** | 0.9% | 0.0% |
| Prefetch of bodies in a flush | 1,078, 1,390 per cell | 0.9% | 1.2% | 0.9% | 0.2% |
| Prefetch of the next spare body | 4,755, 4,904 per input | 0.6% | 0.5% | 0.6% | -0.3% |
| Session: prefetch before sealing | 2,602, 2,629 per event | 0.0% | 0.0% | 0.0% | 0.1% |
| Session: prefetch before opening an ack | 4,843, 4,925 per frame | 0.1% | 0.0% | 0.2% | -0.1% |
| `hpke_receiver` instead of the `hpke` crate | 49,600, 94,400 per channel | 0.2% | **3.0%** | **3.2%** | **3.2%** |

- **The session's prefetching is removed.**
- **`prefetch_inputs` stays, and so does `FlatTable`.** A `hashbrown` table has no slot to prefetch, and with it two thirds of the gain are gone.
- The prefetching of bodies stays: 1.5 to 1.8% together, for ten lines.
- **`hpke_receiver` stays.** It halves the cost of a channel, which matters exactly when nodes are short of CPU. The storm is
  `storm.toml` with 8,000 devices, and opened 4.6 channels per reconnected device. Extrapolated to 2 million devices, the crate would add 425 CPU-seconds. With a new
  channel for each of 4 copies it would add 180 µs to a send of about 270.

The wrong guess was that the second HPKE implementation was the easy deletion, and that prefetching was noise.

## Overload controllers

`benchmarks/overload` needs a CPU that nothing else uses, and there was none. Instead, each node of a temporary build slept 19 times as long as
its thread had computed, and the devices (6,000), the admission rate and the least write window were a sixth of the benchmark's. The latency
thresholds were not scaled, so these nodes were always near them: the median confirm was 106 ms at 190 sends/s. Four variants ran side
by side. The generator's lag had a p99 of 0.2 to 14 s, so only large effects count. No run had a violation.

| `overload.toml`, 1,350 sends/s for 20 s, three rounds | Confirmed sends/s | p99 confirm, s | Until p99 is within 1 s, s |
|---|---|---|---|
| All controllers | 476, 452, 343 | 32, 40, 32 | 25, 35, 45 |
| No write window, and so no queue | 426, 509, 381 | 31, 31, 33 | 25, 30, 55 |
| A FIFO queue instead of the fair one | 414, 452, 358 | 39, 31, 37 | 45, 30, 30 |
| No retry budget | 480, 335, 271 | 46, 68, 84 | 45, over 70, over 70 |

| The storm in 2.5 s: two rounds at 450 sends/s; two at 220 | Confirmed sends/s | p99 catch-up, s |
|---|---|---|
| All controllers | 188, 211; 110, 99 | 80, 80; 73, 77 |
| The admission rate ignores congestion | 60, 208; 61, 128 | 19, 11; 28, 31 |
| No write window | 179, 260 | 80, 79 |
| No weights in the node | 187, 275 | 80, 55 |

A catch-up of 80 s is the end of the run. **No controller is removed:**

- The retry budget clearly pays.
- The window and the fair queue gain nothing when all connections are alike. They protect a short write from greedy connections, which
  this workload lacks and [a test measures](overload-control.md#where-excess-writes-wait).
- The node's weights show no gain. The workload has no repair and no large backlog, which are what they limit.
- **The admission rate's feedback is open.** Without it devices caught up 2.5 to 7 times sooner, but in two of four runs far fewer sends were confirmed. It
  counts an answer after 200 ms as congested whatever the cause, so nodes that are merely slow hold it near its minimum. These runs exaggerate
  that. To decide, run `benchmarks/overload` on an idle machine with `is_congested` false in `AdmissionRate::record_interval`.

## Size

Lines in `src/` without tests, from 0.1.0 to this change. The goal was fewer, and it is missed.

| Crate | 0.1.0 | 0320e28 | The main additions |
|---|---|---|---|
| `sorrel-sync` | 12,654 | 18,550 | The import of 0.1.0's devices (about 2,400), roster epochs, wake-ups |
| `sorrel-relay`, with `-node` and `-control`, which were part of it | 12,817 | 16,150 | Slots, seals and tokens, witnesses, lag detection |
| `sorrel-store` | 7,816 | 10,054 | Records, layered merges, shard imports. About 950 lines of fakes left. |
| `sorrel-gateway` | 3,945 | 5,355 | Thread placement, budgets, wake-ups |
| `sorrel-net` | 2,497 | 3,671 | Proxies, address racing, TCP statistics |
| `sorrel` | 4,467 | 5,507 | Cluster diagnosis |
| `sorrel-client`, `-ffi`, `-bindgen` | 3,464 | 4,737 | |
| `sorrel-wire` | 1,245 | 1,933 | |
| `sorrel-notes` | 788 | 1,404 | |
| **All** | **49,693** | **67,361** | |
