# A split among validators that all reached the anchor was never rescued

**Found by** a tester, a model.

**How it showed.** Five validators split into three and two. Nothing committed for as long as that lasted, nobody was suspended, and the anchor gave no cause.

**Cause.** Both sides said that they were able, since neither was cut off from a quorum.

**Fix.** A node that hears no more than half of the stake says that it is unable, and a tie goes to the side with the set's first validator. The anchor then rescues the chain with the able. If they are too few, `stalled` says so.

A second tester, a model, then showed a new bug in this. If the smaller side lost the anchor just before that rescue, it answered as current for seconds after it. So a node that has been outnumbered for 24 s now says that it is cut off (`TestTheSmallerSideOfASplitIsCutOffBeforeItsRescue`).

A split with no majority is still not rescued. That needs a poll to say whom its node hears.

**Cost.** A split of over 30 s now costs a reset, which can revoke receipts that only the smaller side could have carried.

**Test.** `TestASplitWhoseSidesAllReachTheAnchorIsRescued`, and `TestOpenASplitWithNoMajorityIsNotRescued` for the rest.
