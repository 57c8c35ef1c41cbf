# History that began within `--held-since`'s second passed for whole

**Found by** a tester, a model, from reading.

**How it showed.** Two rows were paid by nonce in one second, and the nodes pruned the first. A skip from that second would have paid the first again.

**Cause.** The wallet compared whole seconds.

**Fix.** It compares milliseconds.

**Cost.** None.

**Test.** `TestHistoryThatBeginsWithinASecondDoesNotCoverIt`.
