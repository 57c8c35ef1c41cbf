# A closed chain confirmed a deposit that it paid back

**Found by** a tester, a model, on the real programs.

**How it showed.** A deposit failed while the validators were gone. Repeated after the closing, it was "confirmed, and credits" a payee who never got it.

**Cause.** A closing confirms every movement, so that the sums are fixed. The teller took that for a credit, though only a claim shows whether the last ledger had made it.

**Fix.** A deposit that the closing lists as unsettled gets `chain_closed`, with words that point to the payouts. The manual now describes those refunds. Crediting the payee in its payout was not taken, since the payee may have no account to prove.

**Test.** `TestAClosedChainConfirmsNoDepositThatItPaysBack`.

The refusal is sealed like the other last words, or the command would repeat the call until its timeout. The scenario `closed-chain` demands that.
