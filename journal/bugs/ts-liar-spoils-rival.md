# TypeScript kept a lying node's spoilt signature

**Found by** a tester, a model, on real processes.

**How it showed.** One node changed a digit in the signature of another device's payment. `sign` then returned it, and `settle` threw.

**Cause.** No proof covers a signature, and the rewrite for orders had dropped the check.

**Fix.** The wallet checks the signature, and asks the next node. `sign` signs again a payment that an older book has kept spoilt.

**Cost.** One check of a signature.

**Test.** "a node's copy of a payment is not kept with a spoilt signature" in `TestTheBookOfOrders`.
