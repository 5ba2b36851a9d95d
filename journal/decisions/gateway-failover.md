# Leaving a silent gateway

**Problem.** When a zone with a gateway went silent, p99 confirm was 20 s, the connection's timeout, and an idle device heard nothing for up to 260 s ([20.170](../bugs/bug-20.170-idle-device-stays-on-hung-gateway.md)).

| Option | Assessment |
|---|---|
| A shorter timeout | A link of 8 kbit/s or 5 s of round trip would never finish a request. |
| Dial after 2 s without an answer | A relay with slow nodes would get a handshake from every waiting device. |
| Keep two connections | It doubles the gateways' memory, and shows two of them the same device. |
| **Ping after one stage of silence, dial after another, and keep the first connection that shows life** | A gateway answers a ping whatever its nodes do. |

A stage is 0.6 s plus the duration of the connection's handshake, which measures both the round trip and the rate. Each ping doubles it until the device is idle, so a stalled relay soon gets only the old timeout.
The heartbeat within a long upload fell from 2 to 0.5 s, to stay below two stages. The two stages were [later shortened](zone-outage.md#the-first-20-s). This replaced the watchdog that only syncs had. It is in the driver, so the load generator and the web client share it.

**Result.** Nine nodes, three gateways and three zones in network namespaces, debug builds, load average 60 to 80. All packets of one zone are dropped for 35 s, at 500 sends/s from 3,000 devices in the foreground. No run had a violation.

| Seed | p99 confirm in the outage; in its first 5 s; maximum | Latest delivery |
|---|---|---|
| 1 | 1.44; 1.59; 2.87 s | 20.3 s |
| 2 | 1.43; 1.64; 3.54 s | 19.7 s |
| 3 | 1.43; 1.57; 2.01 s | 20.7 s |

The driver's tests show no second connection on links of 1 to 100 kB/s and up to 5 s of round trip. No real slow network was tried.

**The foreground.** An idle device pings every 20 s there. A ping costs a gateway [49 µs](idle-connections.md), so 3.7 million connections would cost 9 cores, which is why it is the app's statement and not the default.
For the same reason the load generator needs `--foreground-devices`.

**Handoff.** A device that a gateway closes with `Shutdown` or `Rebalance` dials another at once. A frame that announces the close would allow a new connection before the old one ends, and was not built: it changes the protocol to save three round trips for few sends.

**Left.** A first connection to a stopped process, whose kernel still accepts, waits 5 s before it tries the next gateway.
