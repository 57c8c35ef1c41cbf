# `--alone` ignored another member's notes

**Found by** a tester, a model.

**How it showed.** An old backup of one member was restored on the surviving machine of another. With `--alone` it signed from block 2,
although that machine's notes showed a longer log, in which block 12 was final.

**Cause.** A member read only the notes under its own name, and a restored home keeps the name that it had.

**Fix.** A start reads every note of the chain on its machine, for a lost reset, a closing and the log's length.
Another member's note can only hold it back. It never counts towards the notes being whole.

**Cost.** A trial of a restore with `--alone` is refused on a machine where a member of the same chain has run.

**Test.** `TestAloneHeedsTheNotesOfAnyMemberOnItsMachine`.
