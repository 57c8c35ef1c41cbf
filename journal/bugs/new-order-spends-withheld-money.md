# A new order spent what a withheld one needed

**Found by** a tester, a model, by reading.

**How it showed.** A revoked rent waited for a blocked wage. Its payer's new order passed it, and the rent failed once the wage came.

**Cause.** Nodes guarded an order's place, and not its money. We had thought that setting money aside needs the balance at every owner. But an order is withheld only while its payer can't afford all that it owes, so there is nothing to count.

**Fix.** A payer's new orders wait behind its withheld one, as its new nonces would, and say `revoked_first`. Proposers do the same for an order beyond a hole. Voters also refuse a batch in which a new order takes what a ready owed payment needs, which a hostile proposer could do before.

**Cost.** Such a payer's new orders, voids and stops wait until the withheld one enters or expires, which is 20 minutes at most. More money in the account ends that at once.

**Tests.** `TestNoNewOrderSpendsWhatAWithheldOneNeeds` was an expected failure. `TestNoProposerLetsANewOrderSpendWhatAnOwedOneNeeds`, `TestNoNewOrderPassesOneThatWaitsForAHole`.
