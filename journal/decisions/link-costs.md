# What a link costs: congestion control and ciphers

Measured on a shared VM with 32 Zen 5 vCPUs, at a load average of 40 to 160.

## Congestion control

**Problem.** `ss` showed BBR on every link: it is the default of this machine's kernel, and of many cloud images. BBR paces each write by the connection's past
delivery rate, and its PROBE_RTT state leaves 4 packets in flight for 200 ms every 10 s. A link sends a batch per tick, far below the path's bandwidth, so both only add delay.

`benchmarks/link-congestion` sends a gateway's traffic to its coordinator over raw TCP, with one connection per algorithm at the same time. One run of 45 s per row. Cells are the
share of writes that the sender's kernel held back, and the p99 and p99.9 of that wait in ms.

| MTU; round trip | BBR | CUBIC | Reno |
|---|---|---|---|
| 1,500; 2 ms | 18.8%; 66, 153 | 0.8%; 0, 23 | 0.0%; 0, 0 |
| 9,000; 2 ms | 4.0%; 4.5, 20 | 0.3%; 0, 18 | 0.0%; 0, 0 |
| 60,000; 5 ms | 5.1%; 2.7, 10 | 0.0%; 0, 0 | 0.0%; 0, 0 |
| 1,500; 2 ms; selected after the handshake, 20 s | 5.7%; 2.9, 20 | 2.7%; 2.6, 6 | 1.0%; 0, 3 |

**Chosen:** a link replaces BBR with CUBIC, or with Reno where an unprivileged process may not select CUBIC. Any other default stays, since an operator may have chosen DCTCP. Reno is no worse
here, but recovers slowly from a loss between distant zones. A link on a lossy path loses BBR's tolerance for random loss; that was not measured. Devices' connections keep the default.

**A wrong first version** set the option on the established connection. The last row shows that the socket then keeps pacing. So it is set on the listener, and before `connect`.

## AES-GCM

Nanoseconds to seal with AES-256-GCM, in the cache. The Zen 3 figures are from [the data path](data-path.md).

| Bytes | ring, Zen 5 | AWS-LC, Zen 5 | ring, Zen 3 | AWS-LC, Zen 3 |
|---|---|---|---|---|
| 32 | 105 | 149 | | |
| 1,100 | 295 | 299 | 230 | 410 |
| 4,096 | 654 | 513 | | |
| 16,384 | 2,336 | 1,501 | 2,300 | 4,200 |

Neither wins on both, so the CPU decides: with AVX-512 and VAES, links and the store's log use AWS-LC. Channels, runs and devices' connections have short inputs, and keep ring.
AES-128 was at most 10% faster, and was rejected.
