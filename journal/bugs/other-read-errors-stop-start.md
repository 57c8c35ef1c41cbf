# An unreadable snapshot still stops a start, unless a read gives EIO

**Found by** a model that tried to break the fixes on the real programs.

**How it showed.** EUCLEAN or EBADMSG from a read, or EIO from the opening, ended every start.

**Cause.** [The first fix](unreadable-snapshot-stops-start.md) knew only what a bad sector gives, and not what a file system's own checks do.

**Fix.** All three count as damage, at the opening too. **One case is still open:** a start first syncs the whole home, and a file that can't be opened ends it there.

**Cost.** None.

**Test.** `TestASnapshotsFileThatCannotBeReadCountsAsDamaged`.
