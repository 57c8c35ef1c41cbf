# `wallet balance` printed FINAL with no proof

**Found by** a tester, a model, on the real programs.

**How it showed.** Behind a proxy that rewrote one node's figures, it printed a false final balance.

**Cause.** It proved the balance only if the node's unproven word said that the account could have holds.

**Fix.** It proves every account that the witnesses don't deny.

**Cost.** One more call.

**Tests.** `TestAFinalBalanceIsProven`.
