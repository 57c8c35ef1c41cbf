# Hand-overs swamped an owner, and blocks stalled

**Found by** a model, in a sweep of 400 fresh load seeds. It was not shown on real processes.

**How it showed.** Seeds 303000198, 303000218 and 303000276 had no block for 10 s. In 303000230 a burst was never worked off: 134,000 were unpaid after four minutes, and rising.

**Cause.** We charged each message's cost to its kind. In all four, a validator that the quorum needed was 8 to 19 s behind, mostly from receiving hand-overs. Credit bounds runs, but nothing bounded those: every node sent its whole backlog at once, and much of it was the same. A small chain's queue holds 16 batches, so it is hit hardest.

**Fix.** Between two blocks a node hands over a quarter of a batch more than the last one paid of its own. What can pay soonest goes first, so junk can't use that up.

| Rule | Draws of those plans with no block for 10 s | 303000230 |
|---|---|---|
| None | 4 of 30 | never recovers |
| A fixed 1.25 batches a block | 3 of 30 | never recovers |
| A queue of two batches, which would refuse a payroll that is posted out of order | 0 of 30 | recovers |
| The fix | 0 of 30; the slowest block took 8.7 s | recovers |

**What failed.** Going by the distance from the sender's nonce alone would have let free junk starve a payroll, by reading. With a floor of 256, one node was too slow to fill batches of 546, and `TestOverloadLeavesNoAcceptedPaymentBehind` failed. The floor is 500.

**Cost.** A burst at a single node takes about four blocks to fill batches. At the default `max_batch` the rule binds only past 65,536 payments a beat. `burst.toml` recovered in 25 s and `overload-any-order` in 69 s, as before.

**Tests.** `TestABacklogAtEveryNodeDoesNotSwampItsOwner`, `outbox_test.go`, and the four seeds. 303000218 later showed [another bug](relayed-offers-stall-a-thin-graph.md).
