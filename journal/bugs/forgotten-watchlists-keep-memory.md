# A forgotten watchlist stayed in memory while a page waited on it

**Found by** a tester, a model, on real processes.

**How it showed.** One client had 40 full lists forgotten, each with a waiting page. The node kept 1,440 MB.

**Cause.** Forgetting gave back the quota, but the waiting call still held the addresses.

**Fix.** Forgetting drops the addresses, and a page that needs them gets 404. A list that a page waits on counts as in use.

**Cost.** None.

**Test.** `TestAForgottenWatchlistKeepsNoAddressesForThePagesThatWait`, which fails with the fix taken out, and `TestAListThatAPageWaitsOnIsInUse`.
