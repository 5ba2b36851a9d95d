# A move deletes the last intact copy

**Found by** a model that tested the relay's recovery.

**Symptom.** A joining replica with intact data was replaced and deleted its shard. Sent blobs were gone, and their receivers were `synced`.

**Cause.** "No quorum has counted a joining replica" is true only of its new incarnation. These places removed data without a tombstone:

| Place | Now |
|---|---|
| `install_map`, after `StartMove` of a joining replica, `FinishJoin`, `CancelMove`, a new incarnation of a move's source, or a foreign map | `Retention`, the only caller of `delete_shard` |
| `discard_shard`, after a damaged page or a read error | Gone. The store rewrites the shard with all that is intact. |
| `erase_store`, after any damage at the start | Gone. The store opens with all that is intact, or the node stops. |
| A merge, for an unreadable body | It fails, and keeps its inputs. |
| `discard_cells`, and a merge, for a body that fails its checksum | Unchanged: nothing readable is dropped. |
| The start, for runs that the manifest does not name | Unchanged: their keys exist nowhere. |

**Fix.** A node retains a shard while a replica is joining. It then deletes it if the maps prove that the joins had a majority of sources, and otherwise
offers it until every replica has pulled it. Always offering was rejected: a node that returns after its replacement would bring back every cell that
was released meanwhile, and fill dormant mailboxes. A join without a majority of sources also pulls from the other joining replicas, and waits for offers. The planner replaces a
joining replica only while a majority of sources is reachable, or once it is declared lost. The map's transitions and the messages are unchanged, so versions can be mixed.

**Cost.** Retained shards take space. An offer can bring back removed cells, which devices drop as duplicates. After two lost disks in one shard, a join waits for
a joining replica that is down until it returns or is declared lost. Such a join takes at least 3 s. If the only holder of a cell is down when it is replaced, and was declared lost or a source
loses its disk afterwards, readers miss that cell until the holder returns.

**Test.** `replaced_replica_keeps_the_last_copy_until_the_new_replicas_have_it`, `join_without_a_majority_of_sources_waits_for_the_other_joining_replica`,
`node_that_returns_after_its_replacement_brings_back_no_removed_cell`, and the simulator's fault `damaged-move`.

The tester's script, `move_deletes_last_intact_copy.py`, makes a node rejoin with a damaged index page, which no longer causes that. `test_drain_of_a_rejoining_node_keeps_the_last_copy` replaces it on real processes.
Its two cases with `roll_back_one_start` fail on 0.2.0 with a false `synced`. The case without a drain passed there until it added nodes in further zones.
