# 20.194 A stalled connection made a new device skip history that an online member was sending

**Found by** the device simulator, in 1 of 1,500 seeds that a model ran.

**Symptom.** A new device reported a blob as lost while its holder was online, and got it out of order.

**Cause.** The 6 s before a skip also passed while the device's own connection delivered nothing.

**Fix.** After that time the device sends a ping, and skips only once the pong has arrived without records before it.

**Cost.** One round trip before a skip.

**Test.** `keeps_the_order_if_a_stalled_connection_delays_an_online_holder` in the simulator.
