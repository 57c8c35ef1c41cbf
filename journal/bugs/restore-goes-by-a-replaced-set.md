# A restored anchor goes by a set that a reset replaced

**Found by** a model, from reading. A test of the anchor's server showed it. **Partly open.**

**How it shows.** The founders are cut off, and a reset gives a joiner nearly all the stake. Its fork block becomes final. The anchor is restored, hears only the founders, and signs on without that block.

**Cause.** The roll call went by the required set alone. We had argued that the anchor sees just what it would see had there been no reset. That was too strong: if it holds the registration, and the deadline has passed, it can tell that there may have been one, and whom to ask.

**Fix.** The roll call also needs a quorum of each set whose deadline had passed at the start. A registration that was `copied` is always held.

**Cost.** If a deadline passes in any outage of the anchor, and the coming set has no quorum up, the anchor waits for that set or for `--alone`. That set would have halted the chain anyway. The rule rests on the anchor's clock not being behind.

**What no rule can mend.** Take two runs with the same backup, in which the founders lose touch at the same moment. In one the anchor then loses power. In the other a joiner registers, a reset seats it, and the disk is lost. On its return the anchor has the same disk, clock and answers in both. It must sign in the first, or no outage would end by itself. Nor can the second be forbidden, since promise 5 owes a reset's new set finality without the old. A witness in the machine's memory would be gone in both.

**Tests.** `TestARollCallWaitsForASetWhoseDeadlineHasPassed` is the case that first showed it, and `TestARollCallWaitsForNoJoinerBeforeItsDeadline` bounds the cost. `TestOpenARestoredAnchorGoesByASetThatAResetReplaced` now runs what is left.
