# A node in touch with the coming set never called itself cut off

**Found by** a review of the design, by a model that had not written the code.

**How it showed.** It was not run on real processes. A node that heard none of the present set, but a quorum of the one that waiting registrations would bring, went on taking payments as though all were well.

**Cause.** That is right while the present set may be dead and a reset is coming. But a node that can't see the anchor either never learns how the deadline ended.

**Fix.** The coming set stands in only until 6 s past the last registration's deadline.

A related lead is no bug. With the relay off and a view of the anchor that is 4 s late, a node answers from the old fork for those 4 s, and says `committed`, which a reset may undo. It can't know of a reset that it has not been shown.

**Cost.** None.

**Test.** `TestTheComingSetStandsInOnlyUntilItsResetIsOverdue`.
