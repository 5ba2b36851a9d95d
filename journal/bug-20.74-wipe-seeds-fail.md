# 20.74 About 1 in 400 `relay-wipe` seeds fails

Open, and diagnosed in part.

**Found by** the device simulator, once a model had removed its exemptions after a wipe and added the loss of shards.

**Symptom.** Of the seeds from 20000 and from 30000, 5,000 each, 6 and 13 failed. None was `synced` without a blob or its loss report.

| Violation | Seeds | Cause |
|---|---|---|
| `synced` or `sent` after removal | 20310, 22583, 32362, 33592 | 20.73 in the first two |
| A device does not report a fork | 30038, 30120, 33082 | Unknown. Most devices probe the signal only once they have noticed a loss. |
| A loss report for a blob that a member holds, or that nobody lacks | 20149, 21382, 32026, 33487 | In the first, probably an undetected backup whose answer omits its queued blobs |
| No convergence, or a livelock | 20629, 30102, 30252, 30522, 33202 | In the first, a backup repeats a repair request whose answer never closes its gap |
| Premature `delivered`; a release with one holder | 30156; 33862 | Unknown |

**Attempt.** Discarding the peers' repair answers at a loss changed neither 20149 nor 21382. Some of these may be faults of the oracle.

**Test.** None: a seed's schedule changes with the protocol.
