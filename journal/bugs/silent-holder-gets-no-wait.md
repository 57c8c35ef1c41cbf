# A silent holder gets no wait after reboots

**Found by** comparing `docs/promises.md` with the last release's. A sentence had been added to excuse it.

**How it shows.** Validators come back on copies of their disks that were made after the checkpoint, and so look sound. The only holder of the later blocks is off, and starts 3.5 s after the fork block. The release waited 4.5 s for its report, and carried the blocks. With [rule 1](../waits-after-reboots.md) a fresh batch had already parted from them, and their `committed` receipts were revoked.

**Cause.** To end the wait sooner, we let rebooted validators' reports make up a quorum, which then waited only for nodes that it had heard lately. That traded a promise for a figure.

**Fix.** The rule is gone, and so is the field of the report that it read. We looked for a part of it that costs nothing, and found none:

| End the wait once | The run that it loses |
|---|---|
| Over a third has reported in full, and the rest of a quorum has only rebooted | Nearly all of that third lies. The block's other signers are the absent and the restored. |
| All but one of 150 have reported | The block's signers were restored together, and the one holds it. |
| Every validator has reported | The same, and a follower holds it. No list of followers is complete, since a restored disk has forgotten the newest, and a liar can feed its own. |

One gain is kept. When a quorum has reported and the wait must run out anyway, the idle block after the fork block goes at once. Without that, `TestALagThatIsPaidTwiceKeepsTheTenSeconds` took 10.03 s.

**The simulator's excuse.** With the rule came an excuse for a revoked block that was on no disk. It went by who had *lost* a disk, and not by what disks held. So it also excused a block that a restored copy still had, or that a node held and had not announced. It is gone too.

**Test.** `TestASilentHolderHasTheWholeWaitForReports`, for a validator and for a follower. Two tests that timed fresh batches by the rule now hold the first block to their old limits, and fresh batches to the wait after that.
