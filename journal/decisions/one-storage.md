# One storage for native devices and the npm package

**Problem.** Two types named `SqliteStorage` shared their tables, and not their fixes. The web one lacked the invalidation of a failed commit, the check for a stale log, the digest, the alternating
instance files, the margin and the reserve: [34.1](../bugs/bug-34.1-restored-node-device-is-falsely-synced.md) and [34.3](../bugs/bug-34.3-failed-web-send-is-delivered.md).

| Option | Result |
|---|---|
| Port each fix | Rejected on paper. The next fix would again reach only one. |
| Share each rule, with hooks in two types | Rejected on paper. The order of the steps in `open` and `commit` is a rule too, and a hook can be a stub. |
| One type, with the host as a third platform beside Unix and Windows (chosen) | `os/web` has the same file operations, and the part of `std::fs` that the database uses. |

A browser has only SQLite's three files, no file status and no figure for its free space. Those operations fail, and the shared code treats that as on a native file system without them. So a browser has no margin,
and verifies its database at every opening. I found no cheaper evidence of a torn copy: a copying program keeps the modification time, and the log may be empty.

`user_version` stays 1. The first opening adds the digest, which triggers maintain.

The storage's regression tests run on both through the fixture `platform`. Left out are those that need two processes on one directory or an earlier native release, and those that search the disk for plaintext.
The first run in Node found that its lock could not be created on a full XFS volume.

## Cost

One machine at a load average of about 90, so the times are rough. Each row has the runs in their order, with the builds alternating.

| | Before | After |
|---|---|---|
| The module with gzip | 1.41 MB | 1.43 MB |
| Node, 1,000 consecutive small sends: CPU | 1.2; 2.2 s | 3.0; 2.9 s |
| The same: written bytes | 38; 38 MiB | 88; 101 MiB |
| Node, 5,000 concurrent small sends: CPU | 1.7; 1.6 s | 2.1; 2.3 s |
| Node, 30 sends of 1 MiB: CPU | 2.4; 2.3 s | 2.6; 1.9 s |
| Chromium, `open` of 100 MiB, without link-time optimization | 0.36; 0.52 s | 0.80; 0.80 s |

A commit has two more pages, for its ID and the digest, and Node now erases its log before it truncates it. Native devices already paid for both.

## Load

`crates/sorrel-web/tests/load.js` has two Node devices and three tabs write for 180 s, under kills, closes, navigations, freezes, restores, a full disk and a full quota. It checks each call's result against a native
device's inbox, the order of the calls, and each `synced` after a restore.

A seed fixes the random numbers, and not the timing.

| Build | Seeds | Delivered blobs | Result |
|---|---|---|---|
| Before the fixes | 9109 | | A Node device did not open. |
| With the lock of [34.4](../bugs/bug-34.4-sends-overtake-and-close-drops-them.md) | 3571, 48109, 77023 | 35,204 | No violation |
| With the queue of writes | 9109, 26183, 61991 | | [44.2](../bugs/bug-44.2-repeated-call-fails-and-is-delivered.md) in 9109 |
| With its fix | 9109 again; 15427, 38861, 90053 | 40,098 | No violation
| With the fixes of 53.1 to 53.8 | 4447, 52813, 83311 | 35,757 | No violation |
| With a browser's reserve and instance ID | 69017, 69431, 69877 | 38,633 | No violation |

**Wrong guess.** The first checker required ascending numbers of each sender, and failed in seed 101. A restored device that sends before it connects forks its stream, as the protocol says. It now allows one step back for each restored ID.
