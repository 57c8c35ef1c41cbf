# One post of expired orders froze the node's other calls

**Found by** a tester, a model, on real processes.

**How it showed.** A post of 4,096 expired rows at a pruned node kept a read of a balance waiting for 9 to 13 s.

**Cause.** For each row the node proved the whole table, under one hold of history's lock. The next block waited for that lock, and every reader behind it.

**Fix.** The node reads its own table with no proof, and lets go of the lock between two refused payments.

**Cost.** None.

**Test.** `TestAPostOfExpiredOrdersHoldsUpNoBlock`, which fails under one hold.
