# Dripped orphans put off finality

**Found by** a model, by reading, in the seventh review of the protocol. Its first fix caused a worse bug, and was undone.

**How it showed.** Joiners have carried the orphans on a loan, and the honest holders lose their data. Liars then give an orphan every 30 s, and nothing past the fork block is anchored in 2 minutes. With 800 orphans they can keep that up for 12 hours.

**Cause.** Each batch starts the 53 s until a renewal again.

**The fix that was undone.** A validator also asked for a renewal once its download was 95 s behind one batch, or 10,000 payments, a second. A fresh batch was then anchored after 110 s at most. But honest holders fall behind that pace too: batches of 3,000 payments need 4 Mbit/s for each joiner. Once under a third of the stake held the orphans, that renewal revoked every receipt that the download had not reached, with no liar at all.

**Why we then left it.** Liars that drip send just what a slow honest holder sends. The anchor takes no carry without the orphans, so finality on time means revoking them in both cases. A later review, by a model, pointed out that the promises settle this: anchoring in 2 minutes is one of the five, and a `committed` receipt is safe only while a holder keeps up.

**Fix.** A validator asks for a renewal once it has lacked a carry for 95 s, during which those who claim custody had a third of the stake or less. With more, one of them is honest, and the wait has no limit. This is a cap and no pace, since liars can keep any pace for 800 orphans. The renewal's own carry still takes the orphans from a holder that gives one a second.

**Cost.** Honest holders with under a third of the stake, which need over 95 s and give under one batch a second, now have their receipts revoked. The fallback takes the payments up. The test that forbade this, with an orphan every 15 s, could not stand beside the promise. It now has one every 5 s, and its old case is [expected to fail](slow-download-from-few-holders-revokes-receipts.md). `TestTheFallbackTakesUpADownloadThatIsTooSlowToAnchor` follows its payments.

**Tests.** `TestDrippedOrphansDoNotPutOffFinality` was an expected failure. `TestASlowHonestDownloadRevokesNoReceipt`, `TestALoanCountsAsSupply`.
