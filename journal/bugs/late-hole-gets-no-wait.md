# A hole that was found late got no wait

**Found by** a tester, a model. [An earlier entry](rival-enters-past-the-reserve.md) admits the case of the slow holder.

**How it showed.** An earlier holder's batch had been lacked for 13 s when another holder returned. Its small batches overtook its large one, and passed it within 3 s, so purchases failed ahead of their wages.

**Cause.** One timer ran for the whole queue, and passed every hole when it fired. The reserve's advance was shared likewise, and also passed a hole that a slow holder was filling.

**Fix.** Each batch passes only after it has itself been in hand or on offer for 16 s, and 16 s after its parent was first offered. Only the first offer counts, or liars that come and go could put it off for ever. An orphan that is fed renews the advance out of the allowance.

**Cost.** A liar that first offers a hole at the last moment makes its wait 32 s.

**Tests.** `TestAHoleThatIsFoundLateGetsItsWholeWait`, `TestAHoleThatIsFirstOfferedLateGetsItsWholeWait` and `TestNothingPassesAHoleThatIsBeingFilledWhileCreditLasts` failed before.
