# Two tabs paid one order twice

**Found by** a tester, a model that had not written the code, in Chromium.

**How it showed.** Entered in two tabs within 20 ms, or again without its reference, an order got past the guard on equal open orders.

**Cause.** The look at the book and the write were two steps, and the guard compared references strictly.

**Fix.** One lock across tabs covers both steps, and the guard uses the wallet's own rule for like orders.

**Cost.** None.

**Test.** `TestTheExampleSaysOnlyWhatIsTrue`.
