# A chain behind a gap kept later payments from a turn

**Found by** a model, in the simulator.

**How it showed.** `TestABacklogAtEveryNodeDoesNotSwampItsOwner` failed once [the swamped status](swamped-nodes-stall-a-thin-graph.md) had moved its dice: the others' p99 was 5.01 s, against a limit of 5.

**Cause.** A node offered each turn the chain first, which used up that turn's room. Payments that were posted later in the turn then missed it, so three batches held 8, 23 and 53 payments where 200 were due.

**Fix.** An eighth more is kept for payments that wait for no other of their sender's.

In the test's first eight seeds the p99 went from 4.4 to 7.3 s (median 5.6) to 3.9 to 7.7 s (median 5.3). **So five of the eight still miss the test's 5 s,** though no promise is broken. The rest comes from followers, which send their whole backlog up at once. Pacing that would also change when a follower blames its feed, and was not tried.

**Cost.** A turn can be offered an eighth more.

**Test.** `TestAChainBehindAGapLeavesATurnRoomForLaterPayments`, and the test above, unchanged.
