# A pruned node hid a repeated sheet

**Found by** a tester, a model.

**How it showed.** A copy of a paid sheet paid again with no doubt, though a listed archive had the first.

**Cause.** `LatestSent` believed the first node's list, however short or stale.

**Fix.** It takes the list of the deepest node that is up to date, and the preview says where pruning cut that.

**Cost.** If the other nodes have pruned and one is silent, a new payroll waits some seconds for it.

**Test.** `TestTheLatestPaymentsComeFromTheNodeThatHasThem`.
