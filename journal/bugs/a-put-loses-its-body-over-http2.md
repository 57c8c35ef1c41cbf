# A `PUT` lost its body over HTTP/2

**Found by** a tester, a model.

**How it showed.** The runbook's call to clear the anchor's faults got 400 from `curl`.

**Cause.** The server closed the body of every call that was no `POST`.

**Fix.** It closes only those of `GET`, `HEAD` and `OPTIONS`.

**Cost.** None.

**Test.** `TestBothProtocolsTakeTheSameCalls`.
