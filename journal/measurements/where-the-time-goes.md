# Where a send's time goes

## The questions

1. How far is a confirmation on 30 machines from the limit of those machines, at the median and at p99, and where does the rest go?
2. Do the nodes hold 40,000 sends/s while a zone is silent for five minutes, and does that zone catch up within five more?
3. At which rate do they fail?

One machine cannot answer them: the load needs about 100 cores, and loopback has neither a round trip nor a cost per packet. In the [last run](peak-on-thirty-machines.md#third-run)
30 load machines of 8 cores were the limit at 80,000 sends/s, so these runs have 42, and 30 nodes of 6 cores.
