# A skip to a snapshot turned `reverted` into `pending`

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** A holder that came back by a snapshot answered 410 for two reverted payments, and `pending` when one was posted again.

**Cause.** Every orphan at or below the new start was marked gone, though its batch was on disk.

**Fix.** Orphans that a reset is known to have discarded outlast a skip, and outlast pruning while a payment in them can still enter a block. At a start every indexed batch counts as an orphan at first, so keeping all of them would have listed anchored batches too.

**Cost.** Their index runs stay until the next pruning after they expire.

**Test.** `TestASkipToASnapshotKeepsRevertedPayments`.

**Later.** A restart after such a skip still forgot them: see [restart-after-skip-forgets-reverted](restart-after-skip-forgets-reverted.md).
