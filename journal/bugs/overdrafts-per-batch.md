# A fast chain took many times its ration of overdrafts

**Found by** a tester, a model.

**How it showed.** With blocks of 100 ms, the chain took all of 2,000 overdrafts a second, which pay no fee. The ration is 256.

**Cause.** A proposer gave each batch a second's ration for the payments offered to it, and gave it on top of the owners'. On a slow chain the same mistake took less than the ration, from owners too.

**Fix.** Both offered rations go by the time between a batch and its parent. While owners spread overdrafts, offers get a quarter. What a batch takes from an owner grows with the block interval.

**Result.** The same run took 363 a second over its 20 s, with the two seconds' worth that owners save up.

**Test.** `TestOffersAreRationedByTimeAtAnyBlockInterval`.
