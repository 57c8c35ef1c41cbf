# Half of a split chain went on answering as if it were current

**Found by** a tester, a model, with [the soak](../trying-fast-blocks-from-outside.md)'s episode `rescue`.

**How it showed.** Four of seven validators, with about half of the stake, lost the other three and the anchor. The anchor rescued the chain with those three. The four still passed `/readyz`, took payments, and gave the old fork's balances and receipts with `cut_off=false`, for as long as the partition lasted.

**Cause.** A validator called itself cut off only if those that it could not hear were a quorum. That was right while every block needed a quorum of the whole set. A rescue needs only 11/30 of the stake.

**Fix.** A validator is also cut off after 10 s with no answer from the anchor and no commit, unless it is in touch with a quorum. A rescue takes 20 s. One that reaches the anchor is either part of the rescue or reads of it.

**Cost.** If the anchor and over a third of the stake are both down, the remaining nodes refuse payments after 10 s, where they kept them pending. None of those could have committed.

**Test.** `TestAHalfThatLosesTheAnchorTooSaysSoBeforeARescue`, seen failing first.
