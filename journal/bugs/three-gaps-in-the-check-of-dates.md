# The check of dates missed three cases

**Found by** a tester, a model, on real processes, in the first version of [that check](../aliases-of-an-order.md).

**How it showed.** An ID paid again with a date if its first order had converted the key, if the first listed node had pruned its undated payment, or if the order's own first try had been lost.

**Cause.** A dated order tried only the seconds that payments were signed from, believed a pruned list, and looked only before its first signature.

**Fix.** Both wallets try every near date, go on to the next node if one says that the undated ID has paid, and look before each repeat too. A refused repeat stays `sent`, since its payment may be at some node.

**Cost.** Up to 2,400 hashes, if the payee has lately been paid the same amount. One more call at a node that has pruned.

**Test.** `TestARepeatThatIsDatedByTheClockIsRefused`, and three stories of `model/spelling.ts`. All were seen to fail first.
