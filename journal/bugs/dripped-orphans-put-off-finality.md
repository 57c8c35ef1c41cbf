# Dripped orphans put off finality

**Found by** a model, by reading, in the seventh review of the protocol. **Open:** its fix caused a worse bug, and was undone.

**How it shows.** Joiners have carried the orphans on a loan, and the honest holders lose their data. Liars then give an orphan every 30 s, and nothing past the fork block is anchored in 2 minutes. With 800 orphans they can keep that up for 12 hours.

**Cause.** Each batch starts the 53 s until a renewal again.

**The fix that was undone.** A validator also asked for a renewal once its download was 95 s behind one batch, or 10,000 payments, a second. A fresh batch was then anchored after 110 s at most. But honest holders fall behind that pace too: batches of 3,000 payments need 4 Mbit/s for each joiner. Once under a third of the stake held the orphans, that renewal revoked every receipt that the download had not reached, with no liar at all.

**Why no pace will do.** Liars that drip send just what a slow honest holder sends. The anchor takes no carry without the orphans, so finality on time means revoking them in both cases. The wait needs liars and lost disks together, and loses nothing. An operator can end it, since any registration then falls overdue and brings a reset. A revocation can't be taken back.

A loan's arrival still starts the 53 s again. By reading, a slow loan and the pause that follows it could add up to a needless renewal.

**Test.** `TestASlowHonestDownloadRevokesNoReceipt` fails with the pace, and `TestOpenDrippedOrphansPutOffFinality` is expected to fail without it. `TestALoanCountsAsSupply`.
