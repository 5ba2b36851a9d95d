# 20.16 `recv` fails beside four dead gateways

## Found by

A model that tested the operator's procedures.

## Symptom

With 6 adjacent gateways of 16 down, a fifth of the `recv` commands failed at once.

## Cause

A connection attempt dialed only four consecutive entries of the URL.

## Fix

It dials up to 32. Handshakes stay limited to four, so the order alternates between the halves of the list: gateways of one isolated zone, which answer with a refusal,
do not use them up.

## Cost

While all gateways are silent, an attempt takes up to 7 s longer. Devices of 0.2.0 keep the old order.

## Test

`network_tests::passes_many_adjacent_gateways_that_are_down_or_refuse` in `sorrel-net`.
