# The exchange retried a webhook on the same dead connection

**Found by** a tester, a model, on real processes.

**How it showed.** Once one connection's packets were dropped, no credit was posted in 75 s.

**Cause.** Over HTTP/2 a timeout ends only the stream.

**Fix.** Webhooks use HTTP/1.

**Cost.** None.

**Test.** `TestAWebhookThatTimedOutTakesANewConnection`.
