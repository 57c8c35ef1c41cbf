# A joiner's own slow cores timed the carry out

**Found by** a model, as a remark in the [twelfth review](../twelfth-review-of-the-protocol.md).

**How it showed.** In the simulator, joiners with nearly all the stake had to replay 60 orphans, at 2 ms a signature. The bodies came at once, but the carry timed out while they were being checked, and their receipts were revoked. By arithmetic, real cores that check under 40,000 payments a second would do the same to a long run of large batches.

**Cause.** The carry's waits could not tell a holder that sends nothing from a node that is still checking what it got.

**Fix.** The clock stops once the awaited orphan has been in hand for 100 ms. If that orphan proves bad, the time counts after all. Brief checks always count, or a hostile old set could stop the clock with a stream of tiny batches.

**Cost.** A hostile old set can hold payments up for as long as it supplies valid ones as fast as the voters check them, even if that is under 20,000 a second. Each payment buys its check and 25 µs, so that takes voters which check under 40,000 a second. The default `max_batch` demands 65,000.

**What lost.** [Taking checks out of the time that the old fork had](../alternatives/checks-on-credit.patch) cut such a hold to 24 s. But joiners that check more slowly than the old fork paid then revoked an honest set's receipts again. They see the same in both cases, and a delay is the lesser harm. `TestOpenAnOldSetKeepsSlowVotersChecking` is expected to fail, and is listed among the limits: in its run the old set sends nothing that an honest one could not.

**Test.** `TestAJoinersOwnSlowCoresRevokeNoReceipt`, `TestALongCheckStopsTheCarrysClockOnlyIfTheOrphanIsGood`.

**A second attempt.** A review, by a model, judged that the lost patch should win. We built it again on the present code. The hostile hold fell to 24.1 s, and joiners that were slower than the load again revoked an honest set's receipts. The delay needs a hostile old set and machines below the stated speed, and the loss needs only the machines, so it was taken out again.
