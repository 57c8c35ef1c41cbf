# Where each validator lacks two of six links, a burst can fail rounds for over 10 s

**Found by** a tester, a model, after [the ring was made to drain](ring-splits-senders-among-owners.md).

**How it shows.** Ten nodes share three cores, and take 30,000 payments a second. In two of three runs about 15 rounds failed, and in one no block came for over 10 s. The backlog drains, and nothing is lost.

**Cause,** from reading. Runs and parts take only direct links. Each run is confirmed by another quorum, so every voter lacks some of a large batch, and must fetch and check that within the round.

**Fix.** None was built. A proposer could name only runs that one and the same quorum has checked, or runs could be relayed round missing links. Either changes how every busy block is made, and its effect can be judged only by many timed runs.

**Test.** The script `repairs/few-links-fail-rounds-in-a-burst`, which is a race.
