# While absent joiners waited, a reboot halted the chain for up to two epochs

**Found by** a tester, a model that had not written the code, on real processes, while trying to break the fix for disk snapshots.

**How it showed.** A joiner with most of the coming stake was not up. Two of four validators rebooted, and nothing committed in the 70 s that the script waited.

**Cause.** A renewal needed a third of the coming set too, so that a hostile set which is being replaced could not reset the chain without end. That had mattered only for lost records. We had seen that it would now hold for reboots, and wrongly took it for too rare.

**Fix.** The present set alone gets a renewal once its fork is 15 s old.

The tester also read that leavers never asked, so that a reboot after a whole rotation which was committed and not anchored would halt the same way. The simulator showed it. Every node now asks, and the anchor counts those of the set that it requires.

**Cost.** A hostile third of a set that is being replaced can bring a reset every 15 s until its deadline. It could already stop the chain for that time.

**Tests.** `TestAbsentJoinersDoNotHoldUpTheRenewalAfterAReboot`, `TestARebootAfterARotationThatIsNotAnchoredBringsARenewal`. `TestAComingSetGetsNoRenewalAloneAndALeavingOneFew` replaces the test that a leaving set gets none.
