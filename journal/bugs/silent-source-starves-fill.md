# A silent source kept an archive from its peers until they had pruned

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** With an old gap that nobody could fill and a frozen node in `sources`, each short stretch of a new gap waited 30 s or more. Final payments were pruned before the archive asked for them.

**Cause.** One loop served every gap and the new blocks in turn. A source that lacked the old gap counted as just as slow as one that had timed out, so the silent one was asked first.

**Fix.** A source that has failed is asked only when no other gives anything. Gaps are filled apart from new blocks, and bodies are fetched before the tables are locked. So a fill that is slow, or finds no room, no longer holds up new blocks.

**Cost.** Two stretches may be in memory at once, 42 MB each at most. A longer one [goes through a file](stalled-source-stops-new-blocks.md).

**Test.** `TestASilentSourceHoldsUpNoOther`.
