# An intact book was held for a void that its own payment had let in

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** A cancel waited behind an earlier order. That order was repeated and paid, the void followed it, and the nodes pruned both. Every new order was then held.

**Cause.** A call proved the unattended payments below its own, but none above.

**Fix.** In both clients it also proves those that follow its own with no gap, up to the first that is in no block.

**Cost.** A lookup for each, and one that finds nothing. One that reaches a block only after the call has ended is [still unseen](known-9-pruned-order-stays-open.md).

**Test.** `TestAnIntactBookHoldsNoOrder`, `TestAnIntactBookLearnsOfTheOrdersThatItsPaymentLetsIn`, and a story in `TestTheBookOfOrders`.

**Since the rewrite for orders,** its tests are gone. `TestWhatWasMendedForNoncesHoldsForOrders` has its story.
