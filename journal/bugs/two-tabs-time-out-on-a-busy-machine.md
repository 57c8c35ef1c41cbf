# Two tabs' payments timed out on a busy machine

**Found by.** `TestPaying`, once, under heavy load.

**How it showed.** Twenty payments from two tabs outlasted their calls' 60 s, "waiting for the wallet's store".

**Cause.** They take about 340 steps in the store. Each opened the database and waited for its own turn at a lock that all the site's tabs share. A trace showed steady progress, at about 2 s a payment, and no livelock.

**Fix.** A tab's steps that wait share one transaction. None resolves before that is saved.

| Three copies of the test on one core | Passed |
|---|---|
| Before, with probes | 0 of 6 |
| A shared connection and an explicit commit, with probes | 0 of 3 |
| Shared transactions, with probes | 3 of 3 |
| Shared transactions | 2 of 3 |

So the gain is small, and a third of a core is about the least that the test needs.

**Cost.** A transaction that fails, as on a full disk, fails all its steps.

**Test.** `TestPaying`, "the store's steps that wait share a turn", which fails without the fix.
