# A short call never got a page from the one node that worked

**Found by** restoring the case of [two tests that had been eased](../second-readings.md).

**How it showed.** Two of three nodes were frozen, and each call had under 6 s. No call of `History` succeeded.

**Cause.** [Each page](history-takes-one-nodes-word.md) waited for every witness in turn before it began to prove itself alone.

**Fix.** Go leaves out, for 12 s, a witness that has failed after a long wait. It still asks that one while it proves the page alone.

**Cost.** Such a page may begin a download that its witness makes needless. TypeScript is unchanged, so by reading its `history` needs 3 s for each frozen witness.

**Test.** `TestOneWorkingNodeServesShortCallsWithTheDefaultWitnesses`, whose frozen case failed first.
