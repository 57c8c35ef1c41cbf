# With lasting witnesses, a power cut still stops finality for over 4 s

**Found by** a model that read the changed tests. `TestLastingWitnessesSpareAPowerCutItsReset` had once allowed 4 s.

**How it shows.** Every machine loses power, and one validator and one member stay off. In the simulator a fresh batch is final 10.7 s after the power returns with 7 validators, and 11.2 s with 150.

**Cause.** Members no longer keep a witness, since [restored backups passed for survivors](moved-group-revives-without-roll-call.md). So a bare majority waits 5 s for the missing member, and then holds a roll call.

**Tried.** [A short roll call](../alternatives/short-roll-call.patch) met the 4 s. It twice let a retired set that had lost its disks prove an old log whole, and was undone. The delay loses nothing.

**Test.** `TestOpenAWitnessedPowerCutStopsFinalityForOverFourSeconds`, which is expected to fail.
