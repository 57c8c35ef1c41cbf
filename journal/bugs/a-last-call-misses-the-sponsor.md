# A last call missed the sponsor

**Found by** a tester, a model, before the rule was released.

**How it showed.** Behind a hole, a shop's revoked payment failed for good at its last call, while the sponsored transaction that funded it still waited.

**Cause.** A transaction waits behind the earlier entries of its payer and of its sponsor, but a last call was passed on only to the payer.

**Fix.** From protocol 9 it is passed on to both, and to the payers of that sponsor's earlier transactions.

**Cost.** The sponsor's earlier orders pass the hole sooner than their own last call.

**Test.** `TestALastCallReachesAFunderThatWaitsForItsSponsor`.
