# Cancelled rows paid after their owner restarted

**Found by** a tester, a model, on real processes with batches of 128.

**How it showed.** A follower took 6,000 rows as it was cut off. Two others took their voids, the validators were restarted in turn, and the first follower came back. 1,705 cancelled rows paid.

**Cause.** The owner had lost the voids. Nodes repeat notices at a bounded pace, so one round of them took 47 s, and the late rows got there first.

**Fix.** When a validator's link comes back, a node at once sends it all the notices that are for it, and again when it has caught up.

**The same mistake.** A joiner that became the sender's first owner was not told either: 2,139 of 4,000 simulated rows paid. It now is, when the set changes.

**Cost.** A validator that keeps dropping its link gets its share of the notices every 2 s. A void still needs a link and a beat to arrive, so a late copy can win in that moment.

**Test.** `TestALargeCancelReachesAnOwnerThatMissedIt`.
