# Under Node, `client.events` hung on a frozen node and ignored its signal

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** Up to 14 of 20 loops had no event for 30 s, and outlived their abort.

**Cause.** With `redirect: "error"`, Node 20 no longer passes an abort on to the body once a garbage collection has run. Any call could hang in mid-answer that way.

**Fix.** Requests use `redirect: "manual"`, and refuse a redirect themselves.

**Cost.** None.

**Test.** `TestAnAnswerThatStallsEndsAfterAGarbageCollection`.
