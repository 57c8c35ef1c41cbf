# After a burst, a client that resends in any order hardly caught up

**Found by** the simulator, and shown on real processes by a tester, a model.

**How it showed.** Of 200,000 payments, a fifth were paid in 170 s, where full blocks need 100 s. One node gave up 140,000 that it had accepted.

**Causes,** in the order in which we found them. The times are simulated, for the same load.

| Cause | Fix | All paid after |
|---|---|---|
| A half-full node gave up whatever had waited 4 s behind a gap, so gaps opened as fast as they closed. | It sets them aside, where they refuse nobody. It gives up only the farthest, and only when its room is full. | 18,000 left at 170 s |
| Every move of a sender's nonce handed all its waiting payments to their next owner. Soon each owner held every sender's, and had no room for its own. | A move hands on only four times as many nonces as it covered, and those with no gap before them. | 167 s |
| In the first seconds a node refused near nonces while it held far ones, and one refusal costs such a client a whole round. | While payments commit promptly, what would now be refused is set aside at once. | 137 s |

On real processes all were paid after 136 s. The client's first round takes 50 s, and little can be paid before it ends.

**What failed.** A separate room for what is set aside, as large as the clients', overflowed while the other rooms stood empty. Setting the far ones aside early in a backlog too let a storm of resends in to be checked, and the storm's test failed.

**Removed.** The two minutes of grace for a sender that moves.

**Cost.** A node holds stuck payments until they expire, within the room that it always had, and briefly up to half the clients' room more. If an owner fails, a long chain that is scattered over many nodes follows in a few steps of one block each, not in one.

**Tests.** `TestAClientThatResendsInAnyOrderCatchesUp` in the simulator and in the pool, `crowding_test.go`, and `TestASmallMoveHandsOnOnlyWhatIsNear`.
