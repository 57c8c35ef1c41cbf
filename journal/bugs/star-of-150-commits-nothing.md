# A star of 150 validators committed nothing

**Found by** a model in the simulator, in the [review of the hostile few](../review-of-the-hostile-few.md). "Connected" was then narrowed in the documents.

**How it showed.** With every validator linked only to one hub, no block came in 10 s.

**Cause.** The hub passed on 5,000 envelopes a second, and each round of 150 votes needs 22,000.

**Fix.** A validator's small broadcasts have an allowance of their own: eight a second, as far as its part by stake of 200,000 sends a second goes. Neither cheap seats nor one large stake get more than honest validators would use. Three things make those sends cheap or rarer:

- An envelope is encoded once for all its links.
- A copy that need go no further has a hash in place of its two lists of addressees, which took 2.7 KB of about 3.
- A relay no longer picks the link that an envelope came by as its way onward, which lost it.

Making every send count a twentieth was tried earlier, and let floods of any kind grow as many times.

**Cost.** A third of the stake, in at least 56 seats, can make a hub of 150 links send 67,000 small messages a second. The hub also serves every batch to all, so by arithmetic it needs about 1 Gbit/s at 3,000 payments a second. This ran only in the simulator, with few payments. A star of over about 200 was not tried, and would run short.

**Larger stars are an assumption, and no bug.** Harbor has 150 validators, and any connected graph of those is covered. A hub's work grows with the square of the set: among 1,000 it is two million sends a block, and every batch to each of them. That is a machine which can't keep up, and any allowance that bounds floods must end somewhere. Larger sets need only give their validators more than one way.

**Test.** `TestAStarOf150CommitsPayments`, `TestOnlyStakeBuysAnAllowanceForVotes`.
