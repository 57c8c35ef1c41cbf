# A start on a full disk deleted empty orphans

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** A revoked payment stayed `reverted` after its gap was filled, though its batch was on the holder's disk.

**Cause.** [Such a start](start-on-full-disk-deletes-orphans.md) spared only orphans with payments. A certificate's hashes lead to those through all the later ones, and one file of these had none.

**Fix.** It also spares their descendants that are not anchored.

**Cost.** Those files stay until the running node prunes them.

**Test.** `TestAStartOnAFullDiskKeepsTheEmptyOrphansAfterAnOwedOne`.
