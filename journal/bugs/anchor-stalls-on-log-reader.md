# A stalled log reader froze the anchor

This has the cause, fix and tests of [the same bug in nodes](stalled-log-reader-halts.md). A tester, a model, found that a payment was not final 125 s after a reset, since the anchor logs a missed deadline under its only lock.
