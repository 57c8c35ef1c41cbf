# A power cut let a rival pass a blocked payment

**Found by** a tester, a model, on real processes.

**How it showed.** All validators lost power while they guarded a blocked order. Its void committed in the first fresh batch.

**Cause.** Owed payments are only in memory. A node that starts reads no orphan in a carry, and holds nothing back until one is on offer.

**Fix.** A node that starts, or meets a carry, with a saved certificate of an earlier fork's unread batches holds other payments back. It does so through the carry, and then until they are read or 4 s have passed. The first try stalled voters on a loan, which can compare no batch. The second held only while all batches were published, which is false for a moment in each block.

**Cost.** While some certified orphans can't be had, for up to 70 minutes, each later reset holds payments up for 4 s more, and a restarted node's batches are empty for as long.

**Test.** `TestNoRivalEntersBeforeRestartedNodesHaveReadTheOrphansAgain` failed before, both ways. Its first form could not fail, since it asked only whether the nonce was used.
