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

A head is still saved at most every 10 s. A whole one is four times the batches that call for it, so more would cost a busy node's disk too much. So a start executes up to 10 s of payments, at any depth.
