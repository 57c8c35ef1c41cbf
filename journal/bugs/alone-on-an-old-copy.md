# `--alone` signed from a copy that its machine had gone past

**Found by** the author of [the flag's last fix](../alone-as-one-act.md), a model.

**How it showed.** An operator restores a backup, sees the roll call wait, and restarts with `--alone`. The anchor signs a second history, and on a dead chain goes on to close at an old block.

**Cause.** The machine noted only that it had run, and not how far its log had got.

**Fix.** [It notes that too](../telling-a-restore-from-a-restart.md), and the flag does nothing while any member has seen more. The status says how many entries are missing.

**Cost.** An operator who means to give those entries up must delete a file. After a power cut the note may lack the last 5 s.

**Tests.** `TestAloneSignsFromNoCopyThatItsMachineKnowsToBeOld`, and on the real program `TestAloneThatIsLeftInAUnitSignsFromNoBackup`.
