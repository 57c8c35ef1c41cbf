# A forgotten --alone turns a restore into a second history

**Found by** a tester, a model, on real processes.

**How it shows.** One member kept `--alone` in its unit after a rescue, and nothing said so. The site was later restored from backups. The group signed from the backup's checkpoint after 3 s, and every member exited when the validators came.

**Cause.** Each start took the flag as the operator's word for whatever log was on the disk.

**Fix.** [The flag counts once](../alone-as-one-act.md), at a start that follows a run without it on the same machine. A member whose flag no longer counts warns.

**Cost.** On a new machine, the member must be started once without the flag.

**Tests.** `TestAloneThatIsLeftInAUnitSignsFromNoBackup`, `TestAWordToSignAloneEndsOneRollCall`.
