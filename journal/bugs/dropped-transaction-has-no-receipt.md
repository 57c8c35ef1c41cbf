# A wait for a dropped transaction never ended

**Found by** a tester, a model, on the real programs.

**How it showed.** `wallet receipt` retried until its timeout, for a transaction that a cancel had beaten.

**Cause.** The node refused the proof under the code of a payment that is still pending.

**Fix.** It answers with the new code `dropped`, and both libraries end the call once enough nodes do. The error says to look the order up, and claims no proof.

**Cost.** None.

**Tests.** `TestAWaitForADroppedTransactionEnds`.
