# With `--fragile`, a registration succeeded before it was safe

**Found by** us, as the price of an earlier change.

**How it showed.** With no quorum up, `register --fragile` and `remove --fragile` warned, and exited 0. A restore could then lose the entry.

**Cause.** Rescuing a halted chain takes several entries, and none can be saved until the last is posted. With only "succeeded" and "failed" to choose from, we had let the flag say the first.

**Fix.** Exit status 3 means posted and not yet safe, with or without the flag. A script posts all its changes, and then repeats each until it exits 0.

**Not chosen.** Waiting for the reset would block the next change, which that reset needs. Counting the coming set's copies would be false, since a backup from before the entry never asks that set.

**Cost.** Scripts that post to a halted chain must accept status 3. Some testers' scripts do not.

**Tests.** `TestAFragileRegistrationExits3UntilItIsSafe`. `TestRemovingAnAbsentStakeEndsTheHalt` runs a rescue.
