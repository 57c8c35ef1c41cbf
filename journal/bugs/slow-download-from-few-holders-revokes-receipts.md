# A slow download from few holders revokes receipts

**Found by** a model, which read the change that [bounds a drip](dripped-orphans-put-off-finality.md), and saw that it had eased a test. **Open,** as a limit of the design.

**How it shows.** Joiners have carried ten orphans on a loan. Honest holders with under a third of the stake give one every 15 s. After 95 s the joiners ask for a renewal, whose carry gives the rest up. Those receipts are revoked, and the fallback takes the payments up.

**Why it has no fix.** Take a second run in which those holders are liars, which send the same bytes at the same times for two minutes, and then no more. They have under a third of the stake, so promise 5 demands a block anchored within those two minutes. No honest node has the rest of the orphans, and an anchored batch can't be taken back, so that block must leave them out. Until then the two runs look the same to every other node and to the anchor.

| Way out | What it breaks |
|---|---|
| Wait while orphans come, as before | Promise 5: liars put finality off for hours. |
| Anchor the carry without a quorum's custody | A batch is final and gone, with no disk lost. |
| Anchor only the orphans that have come, and keep the later blocks | Every fresh batch builds on the last orphan, so none could be anchored. |

**Tests.** `TestOpenASlowDownloadFromFewHoldersRevokesReceipts` is the case as it was before it was eased. `TestDrippedOrphansDoNotPutOffFinality` is the second run.
