# A busy node called a paid order open, and a worker paid it again

**Found by** a tester, a model, on real processes.

**How it showed.** Calls waited 1.5 s for a worker. `examples/pay.mjs` and a wallet each took 24 orders that had lapsed, and 10 or 11 paid twice.

**Cause.** The node found the outcome, queued again, and then proved the table of that later moment. The script renewed from the table's time, which was past the order's record.

**Fix.** The node reads the order from the table that it is about to send, and looks again if that differs from the outcome. `pay.mjs` takes its time only from a list of the order's records that is empty, so it is safe at nodes of the release before too.

**Cost.** The node verifies each table that it sends. The script makes one more call for each renewal.

**Test.** `TestEveryAnswerIsTrueWhateverComesBetweenItsReads` (a lapsed order, a posted order), and `TestPayFromJavaScript`. Each fails with its half of the fix taken out.
