# An archive that ran short of room lost payments that its own node held

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** Its disk filled and was freed. About 240 blocks stayed missing, and five final receipts gave 410.

**Cause.** On a full disk any snapshot was worth a jump. History then started at the snapshot, so the blocks held for the archive were no longer offered, and were pruned.

**Fix.** Catching up now knows of the archive. Such a node never jumps for room or for speed, nor before its archive has taken its final blocks. It jumps once no peer serves its next batch: after 5 s if a quorum says that it lacks it, and otherwise after 2 minutes. The archive also takes blocks while its node is not ready, or each would wait for the other.

**Cost.** An archive comes back by replay, which is slower, on a validator too. One that has no room stays behind.

**Test.** `TestAnArchiveJumpsOnlyOverWhatNobodyServes`.
