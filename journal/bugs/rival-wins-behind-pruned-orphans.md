# A rival won while restarted validators waited for pruned orphans

**Found by** a tester, a model that had not written the code, on real processes. [An earlier fix](blocked-payment-pins-settled-orphans.md) caused it, and had wrongly put it down as a cost.

**How it showed.** For 16 s after the validators restarted, a rival could take a blocked payment's nonce, though its holder was linked.

**Cause.** They treated the holder's gaps as any hole, and held nothing back meanwhile.

**Fix.** They pass a gap that nobody offers after 2 s, and hold other payments back until then. A liar's gap could make a payment fail ahead of its money, so this starts only 16 s after the carry and after the last offer of those batches, when its silence could have done the same. A node that has passed a gap reports it too, or it would seem to offer those batches.

**What failed.** The 16 s first counted from any carry, and the tester showed that a later reset brought the window back. They now count from the orphans' own. A holder that restarted also waited 16 s, for carried batches that it had pruned. It now waits for none below a settled orphan: `TestARestartedHolderWaitsForNothingBelowASettledOrphan`.

**Cost.** Such a restart holds that validator's payments up for 2 s.

**Tests.** `TestNoRivalEntersWhileDeletedOrphansArePassed` and `TestALaterCarryBringsNoWaitForOrphansThatWereDeletedBeforeIt`.

## What that left

[Reserving nonces](rival-takes-a-waiting-payments-nonce.md) has since replaced this fix and its tests, and ended both cases below.

That wait remained if the first file of orphans was still needed. A fix would save where the orphans meet the chain, and tell peers, which by reading wait there too. That was not tried. Two smaller rules were built, and failed:

- *A stored orphan never waits for an unknown parent.* This ended the wait, but broke `TestStoredBatchesPassAHoleThatNobodyFills`. A node that voted on a loan stores batches whose parents it never had, and a payment that passes those can fail ahead of its money.
- *The same, only for orphans older than the node's history.* The package's tests passed, but pruning can also pass a real hole. `TestAHolderOfLaterOrphansWaitsForAPeerWithTheEarlier` was written for that, and fails under both rules.

A liar that offers the deleted batches brought the wait of 16 s back, and the hold ended after 4. Giving up on it sooner would also give up on an honest holder with a slow link, at a liar's word. A fix would have the pool guard nonces of payments that it may not yet include.
