# After a summary of the last release, a later fee can pass for a repair

**Found by** a tester, a model, on the real programs. It is the cost that [the fix before](old-summary-revives-overruled-fee.md) had foreseen.

**How it shows.** `babb51e` enacts a fee of 5, a distant change, and later a fee of 9 whose notice ends after the first one's date. It summarizes them. After the upgrade the fee of 5 does not begin, but waits for the distant date. `kestrel rules` says so, and payments go on paying the old fee.

**Cause.** That summary lacks the time of the third enactment, and `boundAsked` takes the earliest possible.

**Still open.** The fix before stays, since without it an overruled fee is charged. The anchor could read the true time from its files, unless it lies in a gap, and would have to carry it into its later summaries. That was not built. Under protocol 7 a new proposal of the wanted value overtakes the distant change.

**Test.** The script `seams/old-summary-holds-back-a-fee`, which is expected to fail.
