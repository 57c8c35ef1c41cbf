# Followers of a dead set kept one another in touch

**Found by** the simulator. A model first eased the test, and a later review by a model asked for it back.

**How it showed.** In 3 seeds of 150, a follower did not say that it was cut off 2 s after all validators had died.

**Cause.** A follower that had lost its upstreams turned to a fellow, which had itself just turned to another. Each took its new upstream for sound, and so gave the next a place.

**Fix.** A follower gives a place only once one of its upstreams has brought it a quorum's words. All 150 seeds then passed.

**Cost.** A follower that has changed both upstreams takes no new follower for about a beat and a round trip.

**Test.** `TestFollowersThatReplaceADeadSetAreCutOffOnlyUntilTheReset`, as it first was, failed before.
