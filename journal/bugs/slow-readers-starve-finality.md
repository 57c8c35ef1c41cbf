# With slow validators, notices starved finality, and nothing named them

**Found by** a tester, a model, on real processes, within half an hour of [the fix that brought notices](restore-rolls-back-final-blocks.md).

**How it showed.** A proxy gave two of four validators the anchor's answers 4 s late. Finality fell to a block in 5 s, and a registration missed its deadline. With those two cut off, no log named the cause. If a notice from before a start lost its quorum, no epoch ended, and the anchor said that it was ready.

**Cause.** A proof was answered only once its notice was saved. Provers took the delay for a proof that was too long, and shrank theirs to one block. They hung up just before the answer that explained it. The simulated lag did not delay notices, so no scenario saw it.

**Fix.** The anchor answers once a proof is checked, and checks the next against it. One notice covers all that wait, up to 128 blocks. A notice that has waited 15 s shows in the log and as `stalled` in the status, and in `/readyz` if it holds the epoch.

The simulated lag now delays notices too. So that slow validators don't shorten a deadline, a proof that was checked in time holds the epoch open for up to 15 s. The first version then logged an earlier proof too, which lacked the registration, and the scenario `last-instant-proof` caught it. Past a deadline, no such block now gets a notice or is logged.

The same tester slowed two disks to 150 ms a sync, under 15 registrations a second. A node saved a notice only once its whole log was synced, which was hardly ever. It now waits only for the entries that the notice rests on. Those runs also showed an older fault: the flood's syncs queued ahead of every vote, so a block took 10 s or more. A node now holds its next poll for up to 2 s, not 200 ms, while it syncs a page, and in one run a block took 2 s.

Reading for this found one more fault. Archives need checkpoints at most 128 blocks apart, and a restored anchor could log a notice further on. A validator now gets a notice only together with the checkpoint that it follows.

**Cost.** A 200 for a proof no longer means that it is final. A backlog is anchored at 128 blocks for each round trip of the slowest needed validator. With validators 4 s late, a block is final 4 to 8 s later than before notices.

**Tests.** `TestAProofThatComesInTimeAvertsTheResetThoughItsNoticeLags`, `TestSlowValidatorsDelayFinalityWithoutSlowingIt`, `TestANoticeComesWithTheCheckpointThatItFollows`, `TestAnAnchorSaysThatAnOldNoticeHoldsItsEpoch`, `TestAProofThatNoQuorumNotesMissesItsDeadline`.
