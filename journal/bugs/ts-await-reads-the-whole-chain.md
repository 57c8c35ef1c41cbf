# TypeScript's `awaitRequest` read the whole chain

**Found by** a tester, a model, on the real programs.

**How it showed.** With an archive listed, it downloaded 521 batches and gave up on a payment that was final.

**Cause.** It began with the payee's newest 100 rows, whatever their age. Only the archive had those, so they were checked against every batch.

**Fix.** Each node lists the payee's first row since the request, and the wait goes on from the earliest of those.

**Cost.** A node that is silent delays the start by one patience.

**Tests.** `TestAShopReadsNothingFromBeforeItsRequest`.
