# A wiped node counted too few resets

**Found by** a tester, a model.

**How it showed.** `kestrel status` said `resets 1` on fork 4.

**Cause.** It counted the node's own records of resets, which a wiped node lacks.

**Fix.** It gives the fork's number, and lists the records that the node has.

**Test.** `TestStatusShowsEvidenceAndTheCarry`.
