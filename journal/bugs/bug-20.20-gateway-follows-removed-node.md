# 20.20 A gateway follows the node list of a removed node

## Found by

A model that tested the operator's procedures.

## Symptom

A restarted gateway first asked a removed node that had booted with its old map, and served nobody until its next restart.

## Cause

The first answer replaced the configured list, and later queries went only to the nodes of the new one.

## Fix

`Discovery` remembers every node that was configured or listed. When a listed one cannot be dialed, it also dials up to four of the others in the background,
and a newer map of theirs wins.

## Cost

A few dials every few seconds while a listed node is down. The gateway can still use the old list for some seconds.

## Test

`test_gateway_returns_from_the_node_list_of_a_removed_node` in `regressions/`.
