# Accepted payments expired beside nearly empty blocks

**Found by** a tester, a model, with four busy senders and an expiry of 47 s.

**How it showed.** Blocks fell to under ten payments, and 400 to 3,200 of 40,000 expired, though full blocks would have taken all in 40 s.

**Cause.** An owner spreads nothing behind a payment that may expire on its way. It judged that by the usual wait since hand-over, which in a backlog is mostly the wait in its own queue, and is over when a payment is cut. The empty blocks then made the wait longer still.

**Fix.** The estimate is gone from that rule. The margin is four blocks, and at least 4 s, since credit keeps a run's wait that short.

**Cost.** None found. `TestAnExpiringHeadBurnsNoHonestCredit` still passes.

**Test.** `TestALongBacklogMakesNoPaymentFleeting`.
