# A stranger's gap made a funded payroll expire

**Found by** a tester, a model. [Our own change](../owed-in-sequence.md) had caused it.

**How it showed.** On a chain with an opening fee, a stranger's blocked payment had opened a payee's account. A rich employer's revoked row to that payee waited for it, with all the later rows, until they expired.

**Cause.** A payment waited rather than pay another's opening fee, however rich its sender. No wait ended before an expiry.

**Fix.** Once all orphans are read, a sender that can afford all its owed payments waits no more. And 30 s before its expiry, a covered payment or a cancel stops waiting for the sake of others.

We first had a payment wait only if it would fail itself. The random stories then lost a later payment in 21 of 1,500 seeds.

**Cost.** A payment that gives up its wait can leave another of its sender's short.

**Tests.** `TestAPayerThatCanAffordAnOpeningFeeWaitsForNoStranger` and `TestNoCoveredOrderOrCancelExpiresBehindAWithheldOne` failed before.
