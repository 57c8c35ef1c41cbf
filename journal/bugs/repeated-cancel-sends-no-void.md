# A row's repeated cancel answered from the book

**Found by.** A tester, a model, on real processes.

**How it showed.** Another device resumed a cancelled row. The second cancel said CANCELLED, and the row paid.

**Cause.** No node was asked about a closed entry, but a row's `cancelled` holds for one attempt only.

**Fix.** A row is cancelled only by a void that entered beyond the anchor's checkpoint of the call's start, or by the end of an attempt that a proof from that checkpoint on showed open. Otherwise the cancel follows the row to its open attempt, and voids that.

**Cost.** A row's cancel needs the anchor, and a repeat costs a fee.

**Test.** `TestARowsCancelBindsEveryDevice`.
