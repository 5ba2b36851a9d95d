# 34.10 A failover takes 17 s, and three smaller faults of the clients

**Found by** models that tested the clients, recorded histories, and tried known failures of similar systems. The proxy's part of 34.10 has its own entry.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A device that had connected past a hung gateway needed 17 to 21 s for each later failover. | The link's estimate included the wait for that gateway. | Both connectors time only the handshake that succeeds. | `test_failover_after_slow_connect.py` |
| An app cleared its `storageKey` after `open`, and the next takeover ended its client. | The session posted the caller's objects again. | Options, keys and lists are copied at the call. | `a takeover uses the arguments as they were at the call` |
| `run` exited with 1 on a full disk. | `set_online` and `subscribe_events` failed with the next commit, although they store nothing. | They, `set_foreground` and `refill_credits` ignore its result. | `test_run_exits_with_0_on_a_full_disk` |
| Under Vite's development server, the worker could not be loaded. | Vite moves a dependency into one file elsewhere. | The export condition `development` names a `.jsx` entry, which Vite leaves in place. | `bundler.test.js` |

**Cost.** The package's tests need Vite.

**Wrong guess.** A test that fails every write of a running `run` with `ENOSPC` passed without the fix, since no commit was due at its end. The test with a real volume depends on a race, and so has 12 rounds.
