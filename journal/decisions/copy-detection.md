# Detecting copies of a device's directory

A device must know whether its directory is a copy, because relay data loss erases the tokens that would show it. It must also know whether a copy is whole.
Both checks depended on one instance ID, and each had a case with a false `synced`: [21.80](../bugs/bug-21.80-restore-is-unnoticed-without-birth-time.md) and
[20.331](../bugs/bug-20.331-torn-backup-over-own-directory.md). `sorrel-client/src/storage/copy_detection.rs` now owns both, with separate evidence. A false alarm of the first
reaches the app, and one of the second costs only time.

## Evidence of a copy, without birth times

| Option | Result |
|---|---|
| Call `statx` directly | Rejected on paper. Android's seccomp filter kills the process before API level 30 (libuv issue 2282), and a file system may store no birth time. |
| The inode's generation, from `FS_IOC_GETVERSION` | Not built. It needs unsafe code, and I could not check that Android lets an app make that call. |
| The instance file's change time | Only as the last choice. A `chown -R` at each start of a container, or a new security label, would count as a restore. |
| The change time, unless the mode, the owner or the label differs | Rejected on paper. A `chown` to the same owner still counts, and a restore under another user does not. |
| Blocks beyond the end of the empty instance file (chosen) | Copying programs read only up to a file's length, and no change of attributes frees the blocks. |

## Evidence of a foreign write

| Option | Result |
|---|---|
| Verify after each killed process | Rejected on paper: 0.2 s per 100 MiB at most starts of a phone's app. |
| The database's modification time | Rejected on paper: a copying program sets it. |
| The change time after each checkpoint (chosen) | It also replaces the instance ID in the digest, and two statements per commit. SQLite's automatic checkpoint had to go. |
| A lock for each open directory, so that an open beside a checkpoint does not verify | Rejected on paper: a suspended app would keep it. Only the checkpoint holds one. |

## Cost

This includes the [erasure of the log](../bugs/bug-21.81-log-leaves-pruned-blobs-in-freed-blocks.md), which causes all added fsyncs and bytes. A directory on ext4 had 20 or 20,000 blobs of 4,000 bytes (108 MiB).
`recv` printed up to 1,000 of them, and `prune` deleted a fifth. The counts are of one run, for the directory's files. The CPU times are medians of three, on a busy machine.
0.3.0 is a release build. The other two, from before and after this change, are optimized debug builds.

| Command, blobs | CPU ms: 0.3.0; before; after | System calls: 0.3.0; after | fsyncs | KiB written |
|---|---|---|---|---|
| `status`, 20 | 11; 11; 19 | 204; 221 | 7; 7 | 16; 16 |
| `status`, 20,000 | 11; 12; 13 | 214; 232 | 7; 7 | 16; 16 |
| `send`, 20 | 22; 28; 23 | 390; 453 | 13; 15 | 88; 140 |
| `send`, 20,000 | 23; 23; 29 | 417; 479 | 13; 15 | 100; 192 |
| `recv`, 20 | 18; 18; 18 | 327; 352 | 7; 7 | 16; 16 |
| `recv`, 20,000 | 53; 65; 75 | 2,725; 2,745 | 7; 7 | 16; 16 |
| `prune`, 20 | 15; 17; 13 | 360; 471 | 15; 19 | 152; 221 |
| `prune`, 20,000 | 376; 411; 542 | 46,869; 48,245 | 127; 187 | 76,713; 114,764 |

Verifying the large directory took 219 ms. The first open of 20,000 blobs of 0.2.0, which verifies them and adds their checksums, ran once for each size:

| Blobs | CPU ms | MiB before; after |
|---|---|---|
| 100 bytes | 209 | 15.2; 16.8 |
| Up to 8,000 bytes, uniformly | 1,015 | 106.2; 106.7 |
| 4,000 bytes | 1,451 | 97; 169 |

That last migration took all space up to the margin on a nearly full disk, and `send` then failed. It now deletes and inserts each large row, which frees the leaf that the row has outgrown.
A sender's directory of such blobs, with 160 MiB of which many were free, grew to 238 MiB before that change, and not at all after it. The migration also starts only
if half of the database's size is free beyond the margin (`test_upgrade_on_full_disk.py`).

## Wrong guesses

- I expected checksums to add only their own bytes. A row of 4,000 bytes just fills a page, and needs a second with its checksum.
- I expected the change time to show every restore. Inodes of 128 bytes have whole seconds, and my first test restored within one.
- I expected reads to pass holes in the inbox. They already failed, but the check of a cursor and `prune` did not.
