# A restored anchor gave up entries that were still arriving

**Found by** a tester, a model, on real processes.

**How it showed.** Every validator was handing a day's entries back at 4 Mbit/s, and one follower showed a summary. After 15 s the anchor skipped to that, and lost 20,000 entries for good.

**Cause.** The wait ran from the first summary, whatever progress was made, and whether or not any validator had been heard.

**Fix.** A skip now needs a roll call, as signing does. The anchor tracks which validators say that they hold its next entry. It waits for over a third of the stake without limit, since one of those is honest. Fewer get 15 s and 20 ms for each entry, so a drip buys little. A quorum that is itself behind waits in the same way once a later proof has been shown.

An old copy may know none of today's validators. So each hand-back carries the reader's newest proof, and the set that signed it, which the proof names by hash.

**What lost.** Restarting the wait at each full page fails behind a proxy that allows only small ones.

**Cost.** A hostile holder of the gap's entries can delay a restore by 20 ms for each, or 15 minutes for a day's. A lone holder that sends under 50 entries a second is not waited for, and [refills the gap later](restore-gives-up-on-slow-holder.md). A hand-back carries the set, at about 60 bytes a validator.

**Tests.** `TestOverAThirdMayHandTheLogBackAsSlowlyAsItLikes`, `TestEachEntryEarnsALoneHolderTime`, `TestAnOutsidersSummaryLeavesNoGapThatValidatorsCanFill`, `TestAQuorumThatIsBehindWaitsForAHolderOfLaterProofs`. `TestDrippedEntriesPutASummaryOffOnlySoLong` keeps its 17 s, and now has the other validators answer.
