# Input that was accepted with another meaning

**Problem.** A model that tested 0.3.0 found no misreading in 141 variants of saved files, but several in 42 typed settings and 10 commands.
`--node A@a,B@b,C@c` created one node with one replica, which cannot change later. A reading of every option, variable and setting found more of the kind.

| Input | Was read as | Now |
|---|---|---|
| A list in one argument, `@a,`, `@`, `@$ZONE` | A zone's name | Refused |
| `10.0.1`, `10.0.0.010`, `::1` without a port | Another address, by the resolver | Refused in arguments. Stored addresses stay valid. |
| A zone on a gateway | Nothing | Refused |
| `$HOME/data`, `--dir=~/phone` | A new directory of that name | Refused in every path option and setting |
| `--key "$UNSET"` | The empty idempotency key | Refused, like any empty argument without a default |
| A changed `replication_factor`, `pod_size`, address or zone | Nothing | The node exits, and `status` warns of the file |
| `cluster.nodes` beside `nodes_file`; `--cpus` with an absent CPU | Nothing | Refused |
| `10.1.2.3/8` in `exempt_networks` | The whole network | Refused |
| A reload that changes a gateway's limits | Nothing | Logged |
| A proxy's port `271288`; a password with `@` or `/` | Port 80; a part of the password, or the host | Refused |
| One wrong character in a URL's verifying key | Another relay, for good | Refused by the checksum |

| Option | Verdict |
|---|---|
| Split lists at commas | Rejected. It would be a second syntax, and the refusal names the first. |
| Expand `~` and variables | Rejected. A file is checked on one machine and used on another, by another user. |
| Refuse `$NAME` always | Rejected. A node or device that already lives in a directory `$HOME` would not open, and the corrected path would be empty. An existing name is accepted. |
| Validate zones in configuration files too | Rejected. A stored cluster with the zone `a,` must start. |
| A checksum over the whole URL | Rejected. People and test proxies edit the addresses, and `set-relay` can correct those. |
| A message for invisible characters in a URL or link code | Rejected. Both have checksums, so removing the characters is safe. TOML files get the message. |

I expected that a node with an empty disk could compare its file with the first map that it receives. It never found a difference: it had built version 1 from that
file, and gossip sent only the changes since. So it ran with its own zones or pod size under the cluster's map version. Such a node now gets the complete map, with
the two settings. That costs up to one map per neighbor, about 100 KB at 1,000 nodes, once per empty disk.

**Tests.** `regressions/tests/test_misread_input.py`, `cluster/config_files.rs`, `sorrel-net/tests/relay_url.rs` and those in `device/proxy.rs`.
