# A returning validator got its seat before it could vote

**Found by** a tester, a model, which was trying to break [the fix for new keys](joiner-seated-before-it-can-vote.md).

**How it showed.** A validator left, rebooted, and registered again just before the anchor died. It was seated with no `started` entry for its new record, and one more stop halted the chain.

**Cause.** Our fix went by the log's mark for a first start, which a known key does not get.

**Fix.** Any running newcomer must say that it is free to sign, and that it has read the registration. Until it has read that, it can't know that it needs an entry.

**Cost.** A registration waits for a joiner that reads the anchor late.

**Test.** `TestAReturningValidatorGetsNoSeatBeforeItsNewRecordIsListed` failed before. `TestARegistrationWaitsWhileItsSetHasNoLiveQuorum` now gives its absent joiner the time to link.
