# The anchor acknowledges entries into a deleted file

**Found by** a tester, a model, on real processes.

**How it shows.** A cleaning job deleted `*.log` under every member's home. Blocks went on becoming final, and `group status --check` passed. A backup then held no log, and a stop of all members would have lost it.

**Cause.** Writes and syncs succeed on a file that has no name. Nothing compared an open file with its path, and the hourly check skipped the newest file.

**Fix.** After each sync, and once a second, a member compares each open file with its path, and writes the file again from its handle if they differ. A file that was emptied in place takes no more writes. The check of old files runs as soon as any name goes from the folder. `kestrel group backup` opens and reads the copy that it makes.

**Not chosen.** Exiting is simpler, but one job strikes every member, and the open handles are then the only copy. Another ending than `.log` would need a migration, and stops only one kind of job.

**Cost.** Three `stat` calls for each write and its sync. Old files that were closed are gone, and need a backup.

**Tests.** `TestAMemberWritesItsDeletedLogAgain`, `TestARunningAnchorSoonNamesAnOldFileThatIsDeleted`, `TestABackupOfARunningMemberRestores`.
