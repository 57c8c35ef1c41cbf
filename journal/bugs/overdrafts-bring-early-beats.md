# Chains of overdrafts made an owner send 200 runs a second

**Found by** [a review](../review-of-the-routes.md#a-second-review), by a model, from reading. A unit test showed it.

**Cause.** A pile of new payments with no gap brings an owner's beat forward. Overdrafts have no gap and pay no fee, so each pile of them sent the few honest payments that waited to every node, in a run of their own.

**Fix.** An early beat is judged by its outcome. If its run is small, no pile brings another for 100 ms, whatever kept this one from being spread. The owner now sends 17 runs in that second.

Counting an early beat that sent no run at all failed `TestTheBatchThatEndsACarryTakesMoreThanAPart`. Such a beat costs others nothing, and is not counted.

**A forger that returns with a new key** was listed with this. No bar can hold, since keys are free, and none is needed: all guests share a quarter of an inbox's turns, and sound junk costs a check too. With a new key for each of 200 piles, the owner kept its pace and took the honest node's payments.

**Test.** `TestPilesThatPayNoFeeBringFewBeats`.
