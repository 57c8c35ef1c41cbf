# A validator whose disk stalled said for 9 s that it was current

**Found by** a tester, a model.

**How it showed.** It passed `/readyz`, took payments and gave old balances until it was 80 blocks behind.

**Cause.** On a chain of quick blocks, a batch of up to 10 s ago excused any lag.

**Fix.** [Health](../health-as-one-value.md): a validator is unready once a quorum has been past it for 2 s.

**Cost.** A validator that lags by 2 to 10 s now sends its clients elsewhere.

**Test.** `TestANodeIsUnreadyOnceAQuorumHasBeenPastItForTwoSeconds` and its neighbours.
