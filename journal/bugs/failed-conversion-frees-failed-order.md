# A conversion that had failed let a failed order take a deposit

**Found by** a tester, a model, on real processes.

**How it showed.** A conversion could not pay its fee, and an order failed. A deposit came, and a second order spent it. After a reset the first order paid, and the second was dropped.

**Cause.** Our own fix for failed orders withheld the conversion too. Nothing was then ready, so all failures were freed at once, in their old sequence.

**Fix and cost.** [Each sender's owed payments keep their sequence](../owed-in-sequence.md).

**Tests.** `TestAConversionThatHadFailedKeepsItsPlace` failed before.
