# One very slow node made every short call fail

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** With the first of four nodes at 10 bytes a second, `wallet receipt` gave up at its 10 s, every time.

**Cause.** Our own fix for [slow links](exchange-stuck-after-800-block-carry.md) gave a node that keeps sending 30 s, whatever the caller's deadline. The next call also began at that node.

**Fix.** In Go a node gets at most half of the time that is left. In both clients, the call after one that ran out of time begins at the next node. A signal does not tell its deadline, so TypeScript has only that.

**Cost.** On a slow link an answer must fit in half of the call's time.

**Test.** `TestANodeThatDripsDoesNotUseUpAShortCall`.
