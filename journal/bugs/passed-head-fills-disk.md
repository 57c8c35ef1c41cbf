# A validator's own saved head keeps its disk full after an outage of proofs

**Found by** a model that tried to break the fixes on the real programs.

**How it showed.** With no snapshot yet, it saved a whole head of 25 MB, became full, and stayed so once proofs had resumed.

**Cause.** That of [the joiner's saved loan](saved-loan-fills-joiners-disk.md).

**Fix.** The same.

**Cost.** No more.

**Test.** `TestASavedHeadGoesForRoom`, `TestTheHeadIsSavedOnlyAtNoCostInHistory`.
