# On a very slow link, the exchange's readers starved each other

**Found by** a tester, a model, on real processes.

**How it showed.** With three nodes over 256 kbit/s, it credited none of 110 carried deposits in 400 s.

**Cause.** Each reader fetched a page of 100 rows, and then eight proofs at once. On the full link some call fell silent for 3 s, and the retry fetched the page again.

**Fix.** A reader whose page times out goes on with one row at a time, until it has caught up or fails again.

| Tried | Credited in each run |
|---|---|
| Proofs one at a time after a failure | 0 in 150 s |
| Readers that retry in turn, with and without that | 0 in 150 s, four times |
| One page of one row after each timeout | 2 and 2 in 150 s |
| Pages of two rows from then on | 0 and 0 in 150 s; 34 and 70 in 300 s |
| Pages of one row from then on | 97 and 91 in 300 s |

**Cost.** Such a link is still slow. A node that is down is logged after 60 s, not 30.

**Test.** `TestSmallPagesGetThroughWhereAFullOneTimesOut`, seen to fail first.
