# 14.4 Every retry of a write meets the same coordinators

## Found by

A model that tested the control plane.

## Symptom

With eight nodes split 4 : 4 and a gateway that reached both sides, 11 of 32 groups sent nothing in 90 s.

## Cause

The channel alone chose a write's three coordinators, and a device keeps a channel for an hour.

## Fix

The third is drawn at random from the responsive nodes. The first two still follow the channel, so that it stays cached during an ordinary failure.
The draw uses nothing about the write's destination.

## Cost

A third attempt usually costs its node a key exchange. A write whose first two nodes are on the wrong side may need several retries.

## Test

`reachability::retries_of_a_write_reach_every_coordinator` in `sorrel-gateway`.
