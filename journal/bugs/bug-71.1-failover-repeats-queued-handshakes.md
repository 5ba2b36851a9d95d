# 71.1 A failover repeats handshakes that only wait for admission

**Found by** a model that read the code behind a [run on 30 machines](../measurements/where-the-time-goes.md), in which gateways rejected 750 connections a second after a zone's loss.

**Symptom.** While gateways queued handshakes for over 2 s, a device that left a silent gateway opened four connections in 0.9 s, abandoned all of them, and started again. None could succeed. In the test it opened 17, and now opens three.

**Cause.** The second connection's timeout was 2 s, so that the connector would try a further gateway after a quarter of it. A gateway queues a handshake for up to 4 s. And it gave a closed connection its slot and a key exchange,
so one device used up four slots even if its first handshake succeeded. That part also applied to every other attempt.

**Fix.** The two delays are separate. Further gateways are tried after 0.5, 1.5 and 3 s, and the timeout is 5 s, and doubles when it expires. A gateway drops a queued connection when its peer closes it, and counts that in `abandoned_connections_total`.
A device cannot tell a queue from a hung process, so it still opens the further connections, but they no longer cost a slot.

**Cost.** If its first two choices hang, a device reaches the third after 1.5 s instead of 0.75. Behind one load balancer that picks the hung gateway again, it repeats after 5 s instead of 2.

**Not shown.** The run was not repeated, so the share of its rejections that this explains is unknown. Nothing ties its 540 failed writes a second to the handshakes.

**Tests.** `repeats_no_second_handshake_that_waits_in_a_gateway_queue` in `sorrel-client` counts the connections, and `drops_a_queued_connection_that_its_device_has_closed` is in `sorrel-gateway`.
