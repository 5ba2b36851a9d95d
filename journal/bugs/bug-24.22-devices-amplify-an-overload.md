# 24.22 Devices amplify an overload of the relay

**Found by** a run of 1.6 million devices on six saturated nodes. Writes waited 6 s and half of them failed. Control cells rose from 3,000/s to over 60,000/s, and uploads doubled while goodput fell.

**Cause.** Late writes arrive out of order, so every burst has a gap. After 1 s its recipient asked a holder and polled the others, and every 2 s it asked one more. Each answered with a copy of
a blob that its author was still uploading, and full statuses to every member ended the repair. A failed batch also made its author repeat all later ones.

**Method.** 24 simulated groups of 2 to 8 devices send 20 bursts each. *Late* delays each request and answer by up to 6 s. *Failed* also fails 40% as unavailable and 15% as overloaded.
*Declined* answers 50% as overloaded, within 1 s. The figures are requests / control cells per copy of a blob; without faults they are 1.32 / 0.30 in every row.

| Change, each alone | Late | Failed | Declined |
|---|---|---|---|
| None | 3.09 / 1.66 | 6.01 / 2.20 | 7.16 / 1.63 |
| Postpone repair and probes by 16 times the estimated delay. | 1.43 / 0.48 | 2.90 / 0.76 | 4.76 / 0.86 |
| Poll no other holders. | 2.60 / 1.15 | 5.24 / 1.65 | 6.22 / 1.23 |
| Repeat only the failed batch. | 3.09 / 1.66 | 5.10 / 1.92 | 7.85 / 2.06 |
| Delay acknowledgments. | 3.16 / 1.71 | 5.72 / 2.02 | 8.04 / 1.85 |
| Start the backoff of a failed request at the estimated delay. | 3.09 / 1.66 | 5.68 / 2.04 | 8.46 / 2.07 |
| **Chosen:** the first four, with a factor of 8 and at most 16 s more for an acknowledgment | **1.35 / 0.41** | **2.39 / 0.54** | **3.65 / 0.59** |

**Fix.** A device estimates the relay's delay from its own small requests and from `Overloaded`. It is zero below 1 s, so a failover changes nothing. A drain still asks for its gaps at once.

**A wrong guess.** A longer backoff looked like the remedy. It makes gaps last longer, so alone it adds repairs. Beside the other changes it saved 4% in one column and cost up to 12% in another. It was not kept.
An estimate that falls as fast as it rises left 5.68 requests in the last column.

**Cost.** A cell that the relay has really lost during an overload is requested up to 72 s later.

**Test.** `traffic::late_and_failed_writes_at_most_double_the_control_cells`.
