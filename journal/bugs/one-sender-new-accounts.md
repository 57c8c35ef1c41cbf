# The ration of new accounts never ended for one sender

**Found by** a tester, a model, on ten validators.

**How it showed.** After a burst of new accounts, one sender's 4,000 more opened at 10 a second, long after the scarcity had ended.

**Cause.** An owner keeps its line of openings once the scarcity ends, so that it does not spread them all for one batch to refuse. But the line moved only at the owner's share of the rate, and the rest of the rate went unused.

**Fix.** The line moves at that share, or by a quarter of the unspent burst each second if that is more. So one owner soon has the whole rate, and several see each other's spending in time.

Dropping the line when the scarcity ends was the other way. Every owner would then spread all that it has, and pay in credit for what the next batches skip.

**Cost.** Many owners with lines at once can overshoot the burst a little, which the scarcity then makes good.

**Test.** `TestALoneSenderGetsTheWholeRateOfNewAccounts`.
