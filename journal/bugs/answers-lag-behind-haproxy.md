# Answers took 200 ms more behind HAProxy with HTTP/2

**Found by** a tester, a model.

**How it showed.** A third of the reads of a balance took 207 ms.

**Cause.** The server flushes an answer before its stream ends, so that an unread one keeps its place in the limits. HAProxy holds back an answer that has a length until that last frame.

**Fix.** Over HTTP/2 an answer states no length. Leaving the flush out would let unread answers escape the limits.

**Cost.** None.

**Test.** `TestALongAnswerSuitsSlowLinksAndProxies`.
