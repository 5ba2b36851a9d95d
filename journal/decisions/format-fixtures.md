# Format fixtures

**Problem.** Data of a release must open in every later one. Most formats are `postcard`, which encodes
by position, and every test wrote and read with the same code, so a reordered field failed none.

| Option | Outcome |
|---|---|
| One hand-written value per variant, with exhaustive matches | Not built. About 130 types, many with private fields, and equal values hide a swap of two fields. Used for three small enums. |
| A schema from `serde-reflection` | Not built, after reading its tracer. It keys types by unqualified name, and `Result` occurs in several forms. Each nested enum must be traced by name, and a schema is no stored data. |
| Only directories written by the real programs | Kept, for keys, ciphers and layouts. One directory holds few of the variants. |
| Generated samples, stored as bytes and as named text | Chosen. A `Deserializer` of 300 lines builds values until every declared variant has occurred. Only `ClusterMap` and Raft's `Membership` validate their fields and need a given value. |

The fixtures take 0.5 MB.

**Check.** Seventeen changes were applied together: three variant swaps in `sorrel-wire`, one in the
store's log, seven field swaps, two table numbers, and five changes to hashes, labels and the placement
seed. In every crate, the tests of the changed formats failed. `sorrel-fixtures` tests each kind of
change by itself.

**What the inventory found.**

- No TOML file but `cluster.toml` had a version. Neither had `cluster.json`, the commands' JSON, the
  audit reports or the load generator's history.
- `cluster.toml`, reports and the ground truth were parsed before their version was checked, and `plot`
  never checked it.
- A node overwrote a `log-position` of a later version.
- A peer of another protocol version appeared as a bare TLS alert, and only in the debug log.
- The initial cluster map is a format, because a node computes it and receives only later changes.

**Wrong guess.** A stored cluster was expected to run on new ports after an edit of its configuration.
Node addresses are in the replicated map, and no command changes them, so the test edits the stored maps.

A first event that states the version was rejected for `device run`: `recv --json` has only `blob` lines,
which scripts pipe to `jq`. The caller names the version with `--format-version` instead.
