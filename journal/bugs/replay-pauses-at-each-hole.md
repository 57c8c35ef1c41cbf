# The replay held new payments for 12 s at each hole

**Found by** a tester, a model, on real processes.

**How it showed.** The only holder of six bursts of payments lost its disk. A new payment then waited 72 s.

**Cause.** The empty batches between the bursts need no holder, and yet each counted as an orphan that came. So each hole needed a silence of its own.

**Fix.** On protocol 9, an instalment that passes a hole shows no holder, whatever it reads. One silence thus passes them all.

**Cost.** If a holder is alive and has a damaged orphan, the pause lifts for one instalment as that is passed.

**Tests.** `TestNewPaymentsWaitForOneSilenceHoweverManyHolesThereAre` and `TestAHolderThatDiesAndReturnsLosesNoPaymentToARival`.
