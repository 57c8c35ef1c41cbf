# A notice from before a start, and a latecomer's waiver, wait for each other

**Found by** a tester, a model, on real processes.

**How it shows.** One validator of four holds a reset that a restore lost, and another is down. The anchor restarts with a notice pending. The roll call ends, and the chain stays halted. Nothing is lost.

**Cause.** The notice needs the latecomer. Its waiver needs the anchor to pass the lost fork. And the anchor opens no fork while such a notice waits, since its block may be final.

**Tried, and not kept:** [an early waiver](../alternatives/early-waiver-at-a8ff21d.patch). The node drops the lost reset at once and saves the notice, and the anchor passes the fork afterwards. The rules for notices stay as they are. That ended the halt in the test, and in both runs on real processes, within 1.3 s.

But until the pass, only the signing record keeps the node from the lower fork. So we also had the anchor give no fresh head while it knows of such a reset. It forgets that when it restarts. On real processes, we kept the notice from the node and then emptied its `signer/`:

| Build | The anchor restarts | The node's status says that it votes on the lower fork |
|---|---|---|
| Unchanged | Yes | 0 of 1 |
| Early waiver | No | 1 of 1 |
| Early waiver, no head | No | 0 of 1 |
| Early waiver, no head | Yes | 2 of 2, and 0 of 1 with `signer/` left whole |

That breaks promise 1 to end a halt that an operator can end. Our first runs missed it, because the node already had the notice, so the pass came at once. So did one that also cut the other validators from the anchor. A safe fix would have to put the lost fork in the node's copy of the log, with the waiver's entry. That was not built.

Logging the block without the latecomer would bring back [a rollback](second-restore-revives-a-lost-reset.md). The runbook has the tester's way out, which worked in both runs.

**Test.** `TestOpenAPendingNoticeAndALostResetWaitForEachOther`.

**Mended** in 527145c2, since a waiver no longer waits for the anchor to pass a lost fork. The test is now `TestAPendingNoticeHoldsUpNoWaiver`. That covered a lost reset only. [The same wait for a lost proof](../latecomers.md) was mended later.
