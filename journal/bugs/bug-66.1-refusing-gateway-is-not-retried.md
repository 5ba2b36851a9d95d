# 66.1 A gateway that has refused is not retried while another hangs

**Found by** a model, through a failure of `test_idle_receiver_leaves_a_hung_gateway` in CI.

**Symptom.** One of two gateways hangs, and the other starts a second after the device. Of 14 devices, seven had `sent` after 5 s, three after 20 and four after 30. With the second gateway up, all 14 took at most 5.2 s.

**Cause.** The connector dialed each address once. After the refusal only the handshake with the hung gateway was left, so the next attempt waited for its timeout of 20 s. That attempt could begin with the hung one too.
A gateway that answers 503 because it has no node yet, a name that does not resolve, and the browser's connector had the same effect.

**Fix.** While an attempt waits for one gateway, it dials those again that have failed, after 1, 2 and then 4 s, or their `Retry-After`. `ConnectError::get_redial_delay` has that rule for both connectors.
An attempt that waits for nothing ends as before, and none redials after its timeout.

**Cost.** Up to six more dials of each refusing address in an attempt of 20 s, only while another hangs.

**Tests.** `redials_a_starting_gateway_while_another_hangs` and `redials_with_backoff_and_only_while_another_gateway_hangs` in `sorrel-net`, in virtual time and with a fixed order of gateways, and `connector.test.js` in `sorrel-web`.
They replace a test on real processes whose devices drew their order.
