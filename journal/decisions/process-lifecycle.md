# Signals, threads and read-only files

**Problem.** A model replayed other projects' public bug reports on 0.3.0. SIGHUP killed a node, and no server reopened its log. `/health` answered 404 after a
PROXY header. A node panicked at 7 of 20 thread limits. With read-only credentials no revocation could complete. The tests for these found two more: a node with a
hung disk had not exited 180 s after SIGTERM, and `recv --follow` ignored SIGTERM as a container's first process.

| Question | Choice | Rejected |
|---|---|---|
| Who handles signals? | A thread of its own, which starts before the store opens, and ends the process after 60 s. | Each server's runtime, which does not run while a disk hangs or a log is replayed. |
| A second SIGTERM | It is ignored. | An immediate exit. A process group and a parent often send one each, and the node would lose its clean stop. |
| A thread that cannot start | An error that names the limit. For Tokio's blocking pool, the panic hook recognizes the message. | A trial at the start. The pool starts threads at any time. |
| A header before a health check | Optional on every metrics port, recognized by its first byte. | Requiring it with `proxy_protocol`. Prometheus sends none. |
| Read-only credentials | `state_directory`, merged with the operator's files at each start. | A fallback to the data directory, since these files exist to outlast it. |

I expected Tokio to panic whenever a pool's thread fails. A multi-thread runtime returns an error, and panics only because it is then dropped inside the node's runtime.
So another thread builds it.

**Tests.** `regressions/tests/test_hosting.py`.
