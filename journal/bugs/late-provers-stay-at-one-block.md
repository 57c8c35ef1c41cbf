# A late prover stays at one block a proof

**Found by** a tester, a model, on real processes. It is open.

**How it shows.** Validators heard the anchor 4 s late. After it had been down for 25 s, a quarter of a block became final each second, and a registration missed its deadline.

**Cause.** Each failure halves a prover's proofs, and only an answer within 2.5 s lengthens them. It takes latency for size.

**Tried.** Going back to full length after any failure of one block breaks the case of a truly slow link, which `TestSlowFailuresShortenProofsAndQuickSuccessesLengthenThem` holds. Next would be to judge a proof's time against that of a one-block proof.

**Test.** `TestOpenALateProverStaysAtOneBlockAfterAnOutage`.
