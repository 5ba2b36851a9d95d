# 66.1 A gateway that has refused is not retried while another hangs

**Found by** a model, through a failure of `test_idle_receiver_leaves_a_hung_gateway` in CI.

**Symptom.** One of two gateways hangs, and the other starts a second after the device. Of 14 devices, seven had `sent` after 5 s, three after 20 and four after 30. With the second gateway up, all 14 took at most 5.2 s.

**Cause.** Read from the code. The connector dials each address once. After the refusal only the handshake with the hung gateway is left, so the next attempt waits for its timeout of 20 s. That attempt can begin with the hung one too.

**Fix.** Open. The dialer could repeat a refused address while a slow handshake lasts.

**Test.** `test_sender_retries_a_starting_gateway_while_another_hangs`, an expected failure. The test that showed the bug is about the receiver, which took 18 s in each of the runs with a prompt sender.
It now waits for the second gateway before its sender starts, and its 30 s include that wait.
