# A restarted follower skipped history that its peers kept

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** Its first link was to the one validator that had pruned. It took that one's snapshot, and lost deposits within its `retain_for`.

**Cause.** [The same fault in archives](archive-skips-what-peers-retain.md) had been fixed for them alone.

**Fix.** A follower with history waits as an archive does, also when its own slow link makes requests run out. It does not wait once every validator has said that it lacks the batches, on a full disk, or while it is a leaver whose orphans the validators may need.

**What failed.** Waiting 5 s even when all had answered made a follower late after a cut, in `TestASilentCutIsNoticedOnlyByThoseLeftOut`.

**Cost.** It starts up to 5 s later if a validator is silent, or 2 minutes if a peer claims the batches and serves none. `TestFollowerWithHistoryJumpsOnlyIfItMust` now allows that.

**Test.** `TestAFollowerKeepsItsHistoryThoughTheFirstPeerHasPruned`.
