# A conversion that had failed deadlocked with its orders

**Found by** a tester, a model, on real processes.

**How it showed.** Three revoked orders stayed `reverted`, and their key could pay nothing.

**Cause.** The withheld conversion waited for its payer's orders, which needed it. Two of our own fixes had met.

**Fix and cost.** [Each sender's owed payments keep their sequence](../owed-in-sequence.md).

**Tests.** `TestAConversionThatHadFailedKeepsItsPlace` failed before.
