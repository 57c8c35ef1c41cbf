# The recipe for deposits listed a payment that never paid

**Found by** a tester, a model that had not written the code.

**How it showed.** A wallet overdrew 1,000,000,000 to a shop. The shop's page with `status=final` listed the row with its full amount, and the sender paid no fee. Only the row's receipt said `dropped`, and the manual's recipe never said to look at that.

**Cause.** `status=final` chose the blocks to read, and read like a filter on the payments.

**Fix.** Pages and event streams leave out a payment to the account that never paid, unless the caller adds `failed=true`. That covers the archive, the list of reverted payments, and every client that reads pages, released ones too. A stream still tells a payee of a payment that paid before a reset and failed after it, since the payee's last word would otherwise be `reverted` for good.

**Cost.** A page can be short or empty while `more` is true.

**Tests.** `TestAPayeesPageLeavesOutWhatNeverPaid`, `TestAPayeesStreamTellsOnlyOfWhatOncePaid`.

**What the fix broke.** Rows are left out after the limit is applied, so twenty free overdrafts empty a page. The live page and `wallet history` took that for an account with no payments. An empty page that has more after it now says so. `TestLookingThingsUp` shows it.
