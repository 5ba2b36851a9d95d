# 19.7 The documents contradicted each other

**Found by** a model that listed the promises.

**Symptom.** Fifteen statements were stronger in one document than in another.

**Cause.** Limits were added to the detailed pages only.

**Fix.** No behavior changed for this entry. Each stronger statement was wrong, or its exception is a known issue.

| Stronger statement | Resolution |
|---|---|
| A removal or restore loses no blob. | Not if it takes the last holder: [20.191](bug-20.191-evicted-blobs-are-lost-with-their-holders.md). |
| The relay cannot see the group. | [18.3](bug-18.3-credentials-pair-mailboxes.md) |
| Storage stays bounded. | [18.6](bug-18.6-storage-is-not-bounded.md) |
| A copy is dropped only with two holders. | It omitted removed recipients. Keeping their cells would let a stolen device read them, and fill the relay. |
| Eviction comes after a week. | It comes after one to two periods, or under pressure. |
| Only a pair is refused. | So is any group with one active device, as the two-holder rule implies. |
| When three nodes wait for each other | The README links to the [rule](../../docs/node.md#restarts). |
| Rollbacks are detected. | [8.5](bug-8.5-short-rollback-votes.md) |
| `Sent` needs a majority. | An acknowledgment counts too. The recipient then has the blob, and the relay has removed that copy or is about to. |
| `Delivered` is final, and needs only the recipients. | It needs every member. The state returns to `Sent` for a new one, without an event. |
| Devices resend everything after an erasure. | A conflicting roster change forks the group, which it reports. |
| Appends are refused only above the capacity, and shards always move. | They are restricted from 80%, and shards stay while over a quarter of the nodes are silent. |
| No memory of the relay has addresses. | A gateway's must. The check never required otherwise. |
| SIGHUP reloads two or three settings. | It reloads five. |
| The HAProxy example needs no `timeouts.idle`. | Its timeouts are now 5 minutes, which makes that true. |

Caveats that described a loss or a wrong order are now the known issues 20.191 to 20.193.

**Cost.** None.

**Test.** None for the text. [Testing](../../docs/testing.md#promise-check) names the test of each promise.
