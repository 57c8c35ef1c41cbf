# One lying node could prove that any final transaction was dropped

**Found by** a tester, a model, on the real programs.

**How it showed.** A node sent a stranger's honest proof, with the asked transaction as `payment` and the stranger's as `rival`. Both libraries printed `DROPPED`, "proven by the anchor's signature".

**Cause.** A proof of absence rests on a sender using each nonce once. That holds only for what a sender signs. Every lead has the zero sender and the same nonce, and postings, transfers and the anchor's entries share theirs too. An account for the zero address, which a hostile proposer can open, gave a second way. The new test showed both ways for all nine kinds of unsigned entry.

**Fix.** A rival, an account or the table counts only for a nonce payment, an order, a void or a stop. The check stands once in each library, before the three kinds of proof part.

**Cost.** None. No node made such a proof.

**Test.** `TestTheSharedVectors` splices the honest proofs of every kind of entry, and `TestTheSharedVectorsOfOrders` holds TypeScript to the same cases.
