# 34.9 The web listener refuses large cookies, split headers and a long idle timeout

**Found by** two models, which compared the listener with RFC 6455 and tested the npm package.

| Symptom | Cause | Fix |
|---|---|---|
| With two cookies of 4,000 bytes, the connection closed without a response. | A request's head had the native limit of 8 KiB. | The web listener takes 64 KiB, and answers 431 above that. |
| Subprotocols in two headers were `Unauthorized`. | Only the first header was read. | All are read. |
| With `timeouts.idle = "24h"`, no page connected. | The ping interval exceeded the 16 bits that a page parses. | Both listeners clamp it in one function. |
| A malformed close frame was answered with 1000. | Its payload was not checked. | It gets 1002. |

**Cost.** A handshake of the web listener may hold 64 KiB instead of 8.

**Test.** `regressions/tests/test_websocket.py`, and `tells_a_page_at_most_the_longest_ping_interval_that_it_can_parse` in `sorrel-gateway`.
