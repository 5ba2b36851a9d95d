# 34.8 Oversized or many sends, a pack of zeros and one JSON line each take gigabytes

**Found by** models that tested input limits.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The npm package needed 900 MB to refuse 256 MiB, and died of 2 GiB. | Three copies preceded the check. | The page measures a blob first, and so do Python, Kotlin and `send_packed`. | `refuses oversized blobs without a copy`, `test_refuses_oversized_blobs_without_a_copy` |
| Unawaited sends exhausted the module's memory. | Each was copied into it before it waited. | The module copies 32 MiB at a time, also of one batch. A client refuses calls while unfinished ones hold 1 GiB. | `sends 144 MiB at once`, `refuses further calls` |
| `unpack_blob` took 25 s and 3 GB for 4 MiB of zeros. | Each zero is an empty item. | A pack of several items has at most 24,000 bytes, as `send_packed` writes it. | `rejects_several_items_above_the_size_of_a_pack` |
| One line made `run` abort under a limit of 512 MiB. | It was parsed into a tree, twice. | It is parsed into one flat struct. An unreported line keeps at most 4 KiB of its key and of its message. | `test_run_continues_after_a_large_invalid_line` |

**Cost.** The part of a batch beyond 32 MiB is read twice, since an invalid blob must fail it before the first commit.

The refusal at 1 GiB is needed because a send copies its buffer at the call, so that the app may reuse it, and a function that returns a promise cannot make its caller wait.
