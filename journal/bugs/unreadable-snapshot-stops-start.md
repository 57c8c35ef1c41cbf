# A snapshot's file that gives a read error stops every start

**Found by** a model that tested the real programs.

**How it showed.** With EIO on the newest snapshot, the node exited though it had a sound copy.

**Cause.** Only a short file or a wrong checksum counted as damage.

**Fix.** EIO does too, in snapshots, their copies and saved heads.

**Cost.** A file whose error was only passing is replaced all the same.

**Test.** `TestASnapshotsFileThatCannotBeReadCountsAsDamaged`.
