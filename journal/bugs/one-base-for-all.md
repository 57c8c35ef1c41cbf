# One flipped bit cost a lone validator its ledger

**Found by** a tester, a model that had not written the code, on real processes. It stopped the only validator of a chain that had pruned, and flipped a bit of an address in its oldest snapshot file. No release had the bug.

**Cause.** [Snapshots of changes](../snapshots-of-changes.md) all rest on one base, where there had been two whole files. The design counted on a download to replace it, and so on a peer. Reading back helps only while the node runs.

**Fix.** Before history is pruned for a snapshot, each of its files gets a copy, which is read back too. A start that finds no sound snapshot restores them from the copies. A disk that is short of room gives the copies up, just as it gave up the second whole snapshot. Parity would have taken far less room, but survives no file that is cut short or deleted.

**Test.** `TestANodeSurvivesAnyOneDamagedSnapshotFileAlone`.
