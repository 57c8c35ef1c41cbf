# A few liars could hide a rescue from a restored anchor

**Found by** a model, from reading the design.

**How it showed.** Six validators of ten were lost, and the other four rescued the chain. The anchor was restored on a new machine. The six returned, one of the four denied the rescue, and the anchor signed on without the rescue's final blocks.

**Cause.** A rescue's witnesses share only a thirtieth of the stake with a quorum. The members' notes made up for that, but a machine with no note passed for one that had seen no reset.

**Fix.** [Members note the log's length](../telling-a-restore-from-a-restart.md). Without most of those notes, a roll call waits for all but a thirtieth of the stake, or for the operator.

**Cost.** A restore on new machines needs `--alone` while more stake is away. A restart does not.

**Tests.** `TestOneLiarHidesNoRescueFromARestoredAnchor`, `TestAMinoritysNotesRuleOutNoRescue` and `TestOnlyARestoreOnANewMachineWaitsForMoreThanAQuorum`.
