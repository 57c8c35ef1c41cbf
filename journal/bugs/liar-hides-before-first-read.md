# A liar could hide deposits from an exchange that had yet to read a second node

**Found by** a tester, a model, on real processes.

**How it showed.** The one honest node was out of reach from the exchange's first start until it had pruned five deposits. A lying archive left them out, and the book kept no doubt.

**Cause.** Doubts began only when a node was seen to have pruned, and began at a cursor that a node had named. With one node, that was the liar's. The same cause had a second case: an honest node that went away for good never showed a gap, so the liar was believed from then on.

**Fix.** Doubts no longer belong to nodes. The book saves the anchor's checkpoint at its first start. Whatever the anchor has since called final, and two nodes have not given within a minute, is a doubt until they do or the exchange has read its batches.

**Cost.** An exchange with one node downloads every batch, 161 bytes for each of the chain's payments. A first start waits for the anchor. Deposits from before the first start still rest on the nodes' lists, since checking them would download the whole chain.

**Test.** `TestAllThatOneNodeAloneGaveSinceTheFirstStartIsInDoubt`. Its first case was an expected failure before the fix.

**A case that the fix missed.** The book knows nodes by URL, and went on counting one that was no longer listed. A liar that had claimed a far cursor, and whose URL then changed, was both witnesses. Only listed nodes count now: `TestANodeWhoseURLHasChangedIsNotItsOwnSecondWitness`. One node that is listed under two URLs at once still counts twice.
