# A node that stopped every 8 minutes raised no alert

**Found by** a tester, a model that had not written the code, with `promtool`.

**Cause.** `KestrelRestarting` needed three starts in 15 minutes. A node may take longer than that to reach a damaged batch.

**Fix.** It also fires at five starts in 12 hours, until an hour has passed with none.

**Cost.** Five restarts by hand in a day's work raise it too.

**Test.** `deploy/alerts_test.yml`.
