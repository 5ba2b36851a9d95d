# The client in browsers, Node and Windows

**Problem.** Most laptops could not run a device. A proof had driven the sans-IO device from JavaScript, without the client's waits, encryption, credits or tabs.

| Decision | Chosen | Rejected |
|---|---|---|
| Sharing the logic | `sorrel-client` itself compiles to WebAssembly. Only the clock, the socket and the files are replaced. | A second client in TypeScript; a generic runtime parameter on every type |
| Storage | SQLite with one small file system for both hosts, so the tables, checksums and `secure_delete` are shared | IndexedDB, which is asynchronous; a copy-on-write Rust store, which keeps erased keys; the library's OPFS pool, which Node lacks |
| The gateway's address | The relay URL with the web listener's ports | A second kind of URL |
| Tabs | Web Locks, and a channel for each pair | A shared worker, which has no synchronous files |
| Node's lock | A socket in the directory | A lock file with a timeout, which a paused process would lose |

**Ed25519.** dalek accepts public keys whose encoding is not canonical. Members must agree on every signature, so both backends now get the same check first. Points of small and mixed order agreed.

## Size and speed

| Build | gzip | 20,000 blobs in Node, one run |
|---|---|---|
| `opt-level = "s"` | 1.43 MB | 6.9 s |
| **`"z"`, with the cryptography at 3** | 1.31 MB; 1.36 MB with the later features | 6.4 s |

Later fixes took the module to 1,513,511 bytes, above its limit of 1.5 MB. Without 15 more SQLite features that the client does not use, it has 1,493,417. The date functions stay, since SQLite then needs `strftime`, which the target lacks.

Software AES-GCM is the largest cost, about a quarter. In headless Chromium 156 without a debugger, alternately at a load average of 65 to 110, the same blobs took 12.6, 14.5 and 12.2 s with
each write passed on, and **8.3, 8.3 and 9.2 s** with adjacent writes merged: 9,000 calls instead of 148,000. The test prints more, since it runs beside others and its driver records every frame.

### Function order

These trials used a module of 1,511,811 bytes with gzip, which still had those SQLite features. A profile by function name showed 647 KB of `alloc::collections` and 402 KB of `core::slice`, among them 56 instances of
the stable sort. The instances are nearly equal, but most lay too far apart for gzip's 32 KB window. Each row is one run of `wasm-opt` 134 on that module, at a load average of 40 to 600.

| Passes | Bytes | With gzip | Duration |
|---|---|---|---|
| None | 4,051,653 | 1,513,794 | 5 s |
| `-O1`, `-O2`, `-Oz` (by the gzip program) | | 1,502,219, 1,508,742, 1,515,771 | 28, 77, 113 s |
| Duplicate elimination, and order by call count | 4,015,390 | 1,503,720 | 7 s |
| Order by name | 4,051,704 | 1,438,554 | 4 s |
| **Duplicate elimination, and order by name** | 4,024,283 | **1,435,628** | 8 s |
| The same with `--merge-similar-functions` | 3,983,170 | 1,439,611 | 6 s |
| `-O1`, and order by name | 3,925,702 | 1,435,074 | 44 s |
| `-Oz`, and order by name | 3,817,785 | 1,449,487 | 114 s |
| The same without inlining and merging | 3,857,793 | 1,434,013 | 78 s |

The chosen passes change only function indices, so the same instructions run. They cost a development dependency of 110 MB. **Wrong guess:** that `-Oz` would shrink the download.
Together with the smaller SQLite, the module has **1,417,700** bytes with gzip.

| Not adopted | Estimated gain with gzip | Reason |
|---|---|---|
| Ordering the instances of one name by size | 12 KB, from compressing the reordered bodies without new indices | It needs a tool of our own. |
| Fewer instances of the stable sort | Not built | It changes the device's code, and adjacent instances already compress well. |

## Wrong guesses

- The first write buffer expected ascending offsets, and gained nothing: SQLite writes a page before its frame header.
- It also assumed that a commit ends with its flush. Without power-safe overwrites, SQLite pads the commit after the flush, and reads the padding as the page's latest version. At a full quota the buffer
  discarded it, and every later commit failed. The test of a full quota found that.
- After a site's data was cleared, a page and its new worker no longer saw each other's locks, as far as the resulting hang showed. Now only workers hold them.
- Closing a deleted file's handle blocked for good in Chromium, so a worker that has lost its storage only ends.

## Windows

In the proof, two tests of restore detection failed under Wine, one because the instance ID changed without a copy. The ID included creation times, and the tests pass without them. That points to Wine's creation times, which were not traced.
But the code was wrong for Windows too: backup programs restore those times, and a new file takes over that of a deleted one. So Windows uses the file index and the change time. No real Windows has checked this.

## The wheel

`pip install` had taken 21 minutes, 20 of them CPU time, on seven saturated cores. The profile `wheel` drops link-time optimization and the single code generation unit. One run then took 5.3 minutes on 32 cores at a
load average of about 160, with 20 minutes of CPU time. So the build is parallel now, and no cheaper by this measurement.

**Wrong guess:** that the generator is built with the wheel's profile. maturin builds it with `dev`, where its 98 dependencies have `opt-level = 3`. 
| Option for the generator | Result |
|---|---|
| A `.cargo/config.toml` in the crate's directory | No effect: maturin runs a generator of another package from the workspace's root. |
| `uniffi-bindgen` from PyPI | Its newest version is 0.31, and the library uses 0.33. |
| `opt-level = 0` for the macro crates by name | Not built. It changes every development build, and needs a list of about 20 crates. |
| A launcher without dependencies, which runs the generator with a profile of its own | Chosen. Side by side, the generator's build took 223 instead of 531 CPU-seconds, and `pip install` 15.8 instead of 23.7 CPU-minutes (one pair, on a busy machine). |

**Second wrong guess:** that unoptimized template macros cause the rest. Optimizing them gained nothing: 100 s are the borrow check of `uniffi_bindgen` itself. Of the library, `sorrel-sync` takes 140 s.
