# A reboot that the quorum needs stops payments for over 5 s

**Found by** a model, as it [timed the waits after reboots](../waits-after-reboots.md). **Open,** as a limit of the design.

**Cause.** A rebooted disk looks like an old copy, so its report makes up no quorum, and the reset waits 4.5 s for a node that may hold more.

**An attempt that failed.** Counting such reports cut the wait to 0.2 s, and [revoked receipts](silent-holder-gets-no-wait.md).

**Test.** `TestOpenARebootThatTheQuorumNeedsStopsPaymentsForOverFiveSeconds` is expected to fail.
