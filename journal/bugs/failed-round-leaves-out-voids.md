# After a failed round, a proposer paid rows whose voids it held

**Found by** a tester, a model, on real processes, within minutes of [the fix for stalled runs](stalled-run-beats-a-cancel.md).

**How it showed.** With batches of 256, all four validators held every void of three payrolls. One missed its turn, and the next batch had 128 voids and 128 cancelled rows.

**Cause.** Voids shared the offers' limit, which a failed round halves, while a draft reads a run until the batch is full. A second owner's copy of a run used up that room too.

**Fix.** A proposer spells out up to `max_batch` voids, each once. A draft remembers them for the runs of later parts.

**Cost.** A batch of nothing but cancels is sent in full by its proposer.

**Test.** `TestNeitherAFailedRoundNorASecondCopyUsesUpTheRoomForVoids`.
