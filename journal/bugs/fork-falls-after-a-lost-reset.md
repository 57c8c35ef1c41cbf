# A ready node's fork fell after a lost reset

It broke a promise that [the audit checks](../../audit/PROMISES.md): a ready node's fork never falls.

**Found by** a tester, a model. Another model ran it on four nodes in one process.

**How it showed.** One node reads a reset while the others are down, and the anchor is then restored without it. The others go on at fork 0, and the node takes a waiver and joins them. We followed a payment that all four had committed:

| That node's answer | Before | On the lost fork | After the waiver |
|---|---|---|---|
| Status, `ready` each time | fork 0 | fork 1, `cut_off` | fork 0 |
| Receipt | `committed` in block 4 | `reverted` | `final` in block 4 of fork 0 |
| `/v1/resets` | none | 0 to 1, with one payment rolled back | the same, though that block stands |

The rest is from reading. A stream's `reset` event is never taken back. The next true reset is also called fork 1. A program that keeps the highest fork that it has seen would take every node for stale until then. The anchor's terms fall too, which [the manual allows for](../../docs/api.md). Both wallets keep a floor only from proofs, and the lost fork has none. `final` and `dropped` need anchored data, so they stay true.

**Cause.** A node told clients of a fork as soon as its log had the reset, but only a reset that a quorum has saved outlasts a restore. The anchor used to raise its fork past a lost one. That went once [nobody signed for such a reset](signer-of-a-lost-reset-signs-lower.md), which covers signatures and not answers.

**Fix.** The replica still switches at once, but tells its history of the reset only once a quorum has saved it, or the head is a block of that fork. Statuses, `Kestrel-Covers`, events, receipts and `/v1/resets` all come from the history, so one rule covers them. Archives take only final blocks, and never had the bug.

Meanwhile the history knows from which height its blocks are in doubt, and reads that rest on those get 503. Going on saying `committed` would have been shorter, but a node with no quorum would then say it for hours of a block that it knows to be all but gone.

A node that restarts has not replayed the discarded blocks, and may have announced the reset in its last life. It is unready until the reset lasts. The survey nearly saw to that already, but a peer answers it from memory, before its own write.

**Cost.** `reverted` comes one hop later. The fork block waits for the same hop, so no `committed` or `final` receipt is later. While the new set has no quorum, clients get 503 in place of `reverted`, and can't read the balance of an account that the discarded blocks touched, except by its proof. The operator's views still show the replica's own fork, since they must explain why it signs nothing.

**Not tried.** Calling the node unready meanwhile takes every node out of service at every reset. Raising the anchor's fork again keeps the promise, but rolls everyone back for the sake of one reader.

**Tests.** `TestClientsHearNothingOfALostReset` restores a real anchor, and failed before on both the status and `/v1/resets`. The simulator now checks in every run that a quorum has saved each reset that is announced, and `TestClientsHearOfNoResetThatNoQuorumHasSaved` failed on that. `TestANodeThatStartsOnAResetIsReadyOnlyOnceThatLasts` has the restart, and `TestOnlyAnswersThatAResetWouldChangeWaitForItToLast` goes through the calls.
