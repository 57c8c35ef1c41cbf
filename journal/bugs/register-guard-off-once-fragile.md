# `register` let any stake in once one validator had a third

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** The largest of four had a third of the stake. A joiner typed a stake a thousand times too large, without `--fragile`, and then held 99.6% of it.

**Cause.** The check was skipped whenever some validator could already stop the chain, so that a set of one or two could grow.

**Fix.** It refuses any validator that newly can, unless its share is no larger than the largest was before.

**Cost.** None.

**Test.** `TestAFragileSetMayGrowButNotGainAMaster`.
