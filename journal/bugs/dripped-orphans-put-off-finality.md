# Dripped orphans put off finality

**Found by** a model, by reading, in the seventh review of the protocol. It was left as a stated limit.

**How it showed.** Joiners had carried the orphans on a loan, and the honest holders lost their data. Liars then gave an orphan every 30 s, and nothing past the fork block was anchored in 2 minutes. With 800 orphans they could keep that up for 12 hours.

**Cause.** Each batch started the 53 s until a renewal again.

**Fix.** A validator also asks for a renewal once its download has fallen 95 s behind, which is what promise 5's 2 minutes leave for it. Each batch buys back a second, and one more for each 10,000 payments. A fresh batch is now anchored after 110 s at most, in three seeds. Liars that keep up a batch a second can still take that long for each, but they are then supplying the orphans as fast as the chain made them.

A loan's arrival now also starts the 53 s again. By reading, a slow loan and the pause that follows it could add up to a needless renewal.

**Cost.** Honest holders that are as slow look the same, and bring a reset every 95 s or so. What was fetched stays, and with a third of the stake holding the orphans no receipt is revoked. With fewer, the reset revokes what the download has not reached, and the fallback re-includes it.

**Test.** `TestDrippedOrphansDoNotPutOffFinality`, `TestRenewalsDoNotStopASlowHonestDownload`, `TestOnlyADownloadThatKeepsUpPutsOffAFork`, `TestALoanCountsAsSupply`.
