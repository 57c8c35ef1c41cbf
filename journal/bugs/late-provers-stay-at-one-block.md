# A late prover stayed at one block a proof

**Found by** a tester, a model, on real processes.

**How it shows.** Validators heard the anchor 4 s late. After it had been down for 25 s, a quarter of a block became final each second, and a registration missed its deadline.

**Cause.** Each failure halved a prover's proofs, and only an answer within 2.5 s lengthened them. It took latency for size, and stuck at whatever length the outage had left.

**Fix.** A slow success lengthens the next proof by a quarter. And a single block that is refused before it times out marks an outage, however late the answer, so full length comes back at once.

**What lost.** Going back to full length after any failure of one block breaks the case of a truly slow link, which `TestSlowFailuresShortenProofsAndQuickSuccessesLengthenThem` holds. Judging a proof's time against a one-block proof's was not built: a prover that stops at two blocks never gets that measure.

**Cost.** On a thin link proofs now grow until one times out. By arithmetic that wastes about a quarter of the time, and only while there is a backlog.

**Test.** `TestALateProverCatchesUpAfterAnOutage`.
