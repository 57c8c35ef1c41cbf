# A damaged row that nobody kept stopped the mending of later ones

**Found by** a tester, a model that had not written the code, as a lead. It withdrew its script, so only the test below shows this.

**How it showed.** With one bad row before a gap and one after it, the second was never fetched, although a peer kept it.

**Cause.** Mending gave a source up when it had nothing for the first damaged section.

**Fix.** It goes on to the next span.

**Cost.** None.

**Test.** `TestARowThatNobodyKeepsHoldsUpNoLaterMending`.
