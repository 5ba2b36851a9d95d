# 20.170 An idle device stays on a hung gateway for up to 260 s

Fixed for an app in the foreground, by [gateway failover](../decisions/gateway-failover.md). In the background the interval stays, for the reasons below, and pushes wake the device.

**Found by** a model that measured [faults of single processes](../decisions/single-process-faults.md).

**Symptom.** After SIGSTOP of its gateway, a connected receiver had no blob after 30 s. After SIGKILL it had the blob at once. Nothing is lost, and a device that sends moves after 20 to 27 s.

**Cause.** A stopped process or machine closes no connection, so only the device's own traffic reveals it. An idle device pings after 25 to 240 s, and waits 20 s for the answer.

**Cost.** No other process knows the connection, so the device would have to ping more often: about every 10 s with a timeout of 10 s, to leave time for
the next handshake. For 3.7 million connections that is 370,000 pings a second, or 18 cores at the [measured cost](../decisions/idle-connections.md), and a phone's radio would never sleep.
A busy slow link is also [silent for longer](../measurements/real-networks.md) than that timeout. `timeouts.idle = "90s"` on the gateways keeps the interval at 25 s.

**Test.** `test_idle_receiver_leaves_a_hung_gateway` in `regressions/tests/test_process_faults.py`.
