# 20.15 A zone's failure takes all gateways out of the load balancer

## Found by

A model that tested the operator's procedures.

## Symptom

With nodes in the zones a, a, b and c, the loss of zone a made `/health` 503 on every gateway. HAProxy refused all devices, although each shard had its majority.

## Cause

Health needed more than half of the node links.

## Fix

Health and admission share one test, `Metrics::is_isolated`: no link, or no served probe ([14.1](bug-14.1-devices-stay-on-isolated-gateway.md)).
If it fails on all gateways, none could have served a device.

## Cost

`/health` turns 503 about 3 s later than the links close, unless all do. It is 200 on a gateway that serves only some mailboxes.

## Test

`test_gateway_is_healthy_while_half_of_the_nodes_have_every_majority` in `regressions/` fails on 0.2.0. `keeps_its_devices_if_no_gateway_would_do_better`
covers the decision.
