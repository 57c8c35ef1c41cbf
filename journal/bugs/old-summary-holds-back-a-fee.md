# After a summary of the last release, a later fee can pass for a repair

**Found by** a tester, a model, on the real programs. It is the cost that [the fix before](old-summary-revives-overruled-fee.md) had foreseen.

**How it showed.** `babb51e` enacts a fee of 5, a distant change, and later a fee of 9 whose notice ends after the first one's date. It summarizes them. After the upgrade the fee of 5 does not begin, but waits for the distant date. `kestrel rules` says so, and payments go on paying the old fee.

**Cause.** That summary lacks the time of the third enactment, and `boundAsked` takes the earliest possible.

**Fix.** At each start, and when a gap is filled, the anchor reads the true time from the entry in its own files. Its later summaries carry that. Only the anchor decides when a change begins, so nodes need no more. It also corrects the guess that `3a79a525` has written into its summaries.

**What is left.** The guess stays while that entry is in a gap or a damaged file, since [without it an overruled fee is charged](old-summary-revives-overruled-fee.md). `kestrel rules` reads the newest summary, so it shows the guess until the anchor makes the next.

**Cost.** One read at a start for each change that was put off before protocol 7.

**Test.** `TestAChangeThatWasPutOffIsDatedByItsOwnEntry`, which failed first.
