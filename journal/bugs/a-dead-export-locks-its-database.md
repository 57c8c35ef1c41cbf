# A dead export locked its database for two hours

**Found by** a tester, a model.

**How it showed.** The export's machine lost power in the middle of a page. Every later run timed out after a minute.

**Cause.** Only the client had a deadline. The server held the cursor's row while it waited for the rest of a copy.

**Fix.** Each transaction sets the server's keep-alives to 30 s, and its limit on an idle transaction to 45 s. A `statement_timeout` was not tried, since the server holds back a cancel while it reads a copy.

**Cost.** A pooler needs keep-alives of its own.

**Test.** `TestEachTryConnectsAfreshWithADeadlineAtBothEnds` reads the setting from inside the transaction. No test of the project cuts a link in the middle of a copy.
