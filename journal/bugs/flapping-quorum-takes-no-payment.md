# One void kept all payments from a quorum that came and went

**Found by** a tester, a model, on real processes. [The longer wait for notices](restarted-quorum-outruns-a-cancel.md) had brought it.

**How it showed.** One validator of four was down, and another stalled for 3 s of every 7. After one void, none of 45 payments committed in 39 blocks.

**Cause.** Each return of the quorum started a wait of 5 s, in case the dead validator was about to dial.

**Fix.** A validator that has stayed away from a quorum for 3 s counts as down until it links again, and is not waited for.

**Left.** The older wait of 2 s still starts at each return, so shorter spells take no payments while a void waits. A node can't know that no cancel came while it was away, and we would rather delay payments than pay a cancelled one.

**Fixed later.** A status now sums up its sender's voids, so a node can know that none is new. `TestAQuorumThatNeverLastsStillTakesPayments` holds that.

**Test.** `TestAQuorumThatComesAndGoesStillTakesPayments`.
