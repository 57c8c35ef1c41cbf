# A ready node's fork falls after a lost reset

**Open.** It breaks a promise that [the audit checks](../../audit/PROMISES.md): a ready node's fork never falls.

**Found by** a tester, a model. Another model ran it on four nodes in one process.

**How it shows.** One node reads a reset while the others are down, and the anchor is then restored without it. The others go on at fork 0, and the node takes a waiver and joins them. We followed a payment that all four had committed:

| That node's answer | Before | On the lost fork | After the waiver |
|---|---|---|---|
| Status, `ready` each time | fork 0 | fork 1, `cut_off` | fork 0 |
| Receipt | `committed` in block 4 | `reverted` | `final` in block 4 of fork 0 |
| `/v1/resets` | none | 0 to 1, with one payment rolled back | the same, though that block stands |

The rest is from reading. A stream's `reset` event is never taken back. The next true reset is also called fork 1. A program that keeps the highest fork that it has seen would take every node for stale until then. The anchor's terms fall too, which [the manual allows for](../../docs/api.md). Both wallets keep a floor only from proofs, and the lost fork has none. `final` and `dropped` need anchored data, so they stay true.

**Cause.** A node tells clients of a fork as soon as its log has the reset, but only a reset that a quorum has saved outlasts a restore. The anchor used to raise its fork past a lost one. That went once [nobody signed for such a reset](signer-of-a-lost-reset-signs-lower.md), which covers signatures and not answers.

**The fix to try.** Tell clients of a reset by the rule for signing: once `quorumHasSavedReset` holds, or the fork has a certificate. Until then keep the old fork in statuses and `Kestrel-Covers`, and hold back the event, the entry in `/v1/resets` and the `reverted` receipts. Reads that the rollback would change get 503. It needs care, since a node with no quorum in reach would then be slow to report a true reset.

**Not tried.** Calling the node unready meanwhile is shorter, but takes every node out of service at every reset. Raising the anchor's fork again keeps the promise, but rolls everyone back for the sake of one reader.

**Test.** `TestOpenAReadyNodesForkFallsAfterALostReset` is expected to fail. It checks the status alone.
