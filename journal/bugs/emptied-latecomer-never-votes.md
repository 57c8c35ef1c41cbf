# A validator that signed for a lost reset, and loses its data, does not vote

**Found by** a tester, a model, on real processes. **Open.**

**How it shows.** One validator alone reads a reset, and signs its fork block. The anchor is restored without it, and goes on at the old fork. The validator returns with an empty `data/`, warns `signer_fault`, and sits out. Nothing is lost, and a new key ends it.

**Cause.** The anchor passes a lost reset only when it is shown its own entry for it, and that was in `data/`. It can't go by the key's word, or any one validator could force resets. If `signer/` is lost too, no trace of the fork is left anywhere, so no rule can keep the key from signing for the lower one.

**Not tried,** for want of time. The signer could save that entry and its set ahead of each fork block, for the node to hand back.

**Test.** `TestOpenAnEmptiedSignerOfALostResetDoesNotVote`.
