# A sudden load

**Problem.** Among 150 validators, a jump from idle to 25,000 payments a second cost [3.8 s](busy-quick-blocks.md). Among 12 validators of 4 cores with 200 million accounts it cost 2.5 s, and those logs show why. Half of the senders paid by transactions, so a payment is two entries on average.

| Cut at, s | Spelled out | From runs | Committed after, ms | What happened |
|---|---|---|---|---|
| 0.14 | 2,422 | | 263 | The chain looked at the last half second, which was mostly idle, and stayed quiet. |
| 0.43 | 11,672 | | 446 | Its commit turned the chain busy, at 0.87 s. |
| 0.91 | 18,610 | | 586 | Its proposer spelled out 1.9 MB of offers that were already on their way to the owners. |
| 1.60 | About 3,000 | About 54,000 | 413 | 23,638 of those had paid. Every node had checked them twice. |

So each batch took longer and made the next larger, nothing bounded that below 32,768, and only the commit of such a batch could end it.

## The rule

**Offers have a budget: the rate from which a chain is busy, over the last half second in which it did not rest.** A quiet chain's batch takes no more than spends it. Any node that sees a part which does so turns busy at once, and drops the offers that it holds for its own turn, but for the cancels.

A fixed limit, as in [the first rival](alternatives/fewer-offers-in-a-quick-batch.patch), must be large enough for a stall's backlog, and is then too large for a rush. A budget grows with the stall, and keeps what a slow proposer left unspent. That rival also waited for the commit, and left the next proposers their stale offers.
