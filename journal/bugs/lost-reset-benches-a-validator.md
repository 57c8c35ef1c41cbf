# A rebooted validator that alone read a lost reset never voted again

**Found by** a tester, a model.

**How it showed.** A rebooted validator read a reset that a restore of the anchor then lost. It took its waiver and followed the old fork, but cast no vote there, and waited "for height 1" at height 192.

**Cause.** The new fork ended its recovery, and it saved the floor "fork 1, height 0". A floor never fell, so all of fork 0 was barred.

**Fix.** Such a floor stands for no signature on its fork. If a fresh log lacks that fork, and the record shows no signature for it, the node goes back to recovering, and a survey bounds what it may have signed. That also mends records that the release before has left so.

Saving the floor only once a quorum has the reset was the other choice. The node would have said meanwhile that it sits out, which is a reason for yet another renewal, and old records would have stayed barred.

**Cost.** None.

**Tests.** `TestAFloorOnAResetThatWasLostGivesWayToANewRecovery` failed before. `TestAFloorOnAForkThatWasSignedForStays` and `TestOnlyAFloorAtAForksOpeningFallsAndOnlyToARecovery` guard the other side.
