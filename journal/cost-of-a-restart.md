# The cost of a restart

## The problem

A restart just after a deep reset [stopped payments for 27 s](bugs/restart-executes-the-carry-again.md). The limit is about 2.5 s: 1.8 s to load 4 million accounts and a saved head, and the rest to execute what came after that was saved.

## The options

| Option | Why it lost or won |
|---|---|
| Try to copy the head again after every 16 batches | A rough trial gave 4.5 s. The final state executes in vain until the head has arrived, and never copies a head that was saved just past the anchored block. |
| The final state waits for the head (on paper) | Finality would wait for the Ledger lane in every backlog, where today it only applies changes that are at hand. |
| Keep the loaded state for the final state to become (on paper) | It takes memory for every account that changes, for as long as proofs are held up. |
| **Copy the head wherever it is on the way, or go on to a later anchored block** | Nothing waits, and both states execute at most what came after the saved head. |

A head can be saved in the moment between a block's proof and its anchoring. It is then past that block, and the changes between are lost with the process. So the Final lane's job keeps asking for the newest anchored block, and goes there if it can copy that. A snapshot that was due on the way is then taken at a block which other nodes don't share.

## What each change gains

These are from a quiet machine of 32 cores, old and new in turn. Four validators of two cores had 4 million accounts, and piled up 1.5 million payments at up to 60,000 a second. Half were transactions.

| Seconds, in each run | `c1341519` | With the copying, and the file kept |
|---|---|---|
| Payments stop, when all are killed 0.3 s after the anchoring | 6.7, 5.8, 6.2 | 2.3, 2.3, 2.5 |
| One that was killed at the reset is ready | 6.2, 7.3, 8.0 | **7.9, 5.3,** 2.7 |

A node of 200 million accounts was starting on the other 16 cores, with the same disk. We took the two slow runs for payments that came after the last saved head, since one was saved at most every 10 s, and both states executed those side by side. So a head is now also weighed after each 93 MB of batches, and the final state waits for a batch that the head is about to execute. That guess was probably wrong: without that neighbour, the slow runs came with neither build. A run on 150 machines then showed [a fault that fits them](bugs/head-goes-back-over-a-carry.md).

| Seconds, in each run | Before those two | With them |
|---|---|---|
| All are killed: payments stop | 2.8, 3.3, 3.2 | 2.2, 2.8, 3.7 |
| Of their wait to be ready, after loading | 0.9, 1.5, 1.2 | 0.1, 0.4, 0.8 |
| One is killed: it is ready | 2.4, 2.3, 2.1, 4.4, 2.4, 2.4 | 1.7, 2.3, 3.4, 2.0, 3.6, 4.4 |

They stay because they bound a start's work at any rate. While proofs are held up, a node that takes over 20,000 payments a second writes its head more often for it.

The other cases ran once each, on one loaded core a node, with 2.5 million payments and only the first changes. Before those, the first took 29.5 s there.

| Seconds, if these were killed | Loaded | Ready | Payments stopped |
|---|---|---|---|
| All, 0.3 s after the anchoring | 3.8 | 4.9 | 4.3 |
| One, while the chain piled up | 1.5 | 1.7 | 0.1 |
| All, while it piled up | 2.7 | 3.0 | 3.5 |
| Two, at the reset | 1.8 | 2.0 | 2.0 |
| All, at the reset | 2.3 | 3.1 | 2.7 |
| One at the reset, and again 2 s into its start, 8 s after the anchoring | 3.5 | 4.5 | 0.1 |

What is left is mostly the loading, which is within twice its limit.

## Among 150

Every node was killed 1 s after a reset of 2.46 million payments, with a build that had only the first changes. Finality paused for 4.83 s.

| Seconds from the start until a node | Half | 90% |
|---|---|---|
| Had loaded | 1.21 | 1.48 |
| Had 100 links | 1.74 | 1.99 |
| Could sign | 3.03 | 3.25 |
| Had caught up | 3.17 | 4.00 |

Most of the wait after the links fits the second that the [start-up guard](start-up-guard.md) gives a validator which has not answered, since one machine took 4.3 s to load. That wait protects against an old disk, so it stays.
