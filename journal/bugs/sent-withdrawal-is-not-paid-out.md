# A withdrawal that was sent as a proposal was never claimed

**Found by** a tester, a model, on the real programs.

**How it showed.** `wallet send` said FINAL, and the money waited in the exit.

**Cause.** It reported a withdrawal as any payment.

**Fix.** It claims as `wallet withdraw` does, by the same function.

**Cost.** None.

**Tests.** `TestAReplacedKeyGetsNothingByDefault`.
