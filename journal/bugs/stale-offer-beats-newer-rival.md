# An offer that had missed its turn beat the rival that replaced it

**Found by** one run of the audit, on real processes, which a model ran.

**How it showed.** With blocks of 250 ms, a node took two rivals 155 ms apart, behind a gap. Neither was a void. The gap closed a second later, and the older paid.

**Cause,** which fits the record but which the record can't prove. An offer that comes just too late for a turn stays with that proposer for 4 s. In its next turn it is read before the newer rival, and of those that are next, the first won. A unit test shows that.

**Fix.** Of the offers that a turn reads together, a void wins, and then the last.

**Cost.** A map entry for each offer, which was not timed. A rival that arrives after the proposer has taken the older one still loses, as in any race with a block.

**Test.** `TestOfRivalOffersAVoidWinsAndThenTheLast`.
