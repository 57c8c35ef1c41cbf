# Homes restored from a copy made before the upgrade committed a second block

**Found by** a tester, a model that had not written the code, on real processes, while trying to break the fix for restored homes.

**How it showed.** Two of four homes were copied while the chain was stopped for the upgrade, and later restored from those copies. Both trusted their records, and fork 0 got two blocks at one height.

**Cause.** An earlier release's record has no imprint, and was taken for whole if it showed a signature.

**Fix.** A key takes such a record over once. Before it signs, it has the anchor post an `upgraded` entry, and only then rewrites the record with an imprint. A node that starts with an earlier release's record, and finds that entry in a fresh log, has a copy, and is recovering. So does one that died between the entry and the rewrite, which is the safe side. Counting every such record as lost was simpler, but would have made the upgrade a reset.

**Cost.** One more kind of entry, one for each validator, and a wait for it at the upgrade.

**Not covered.** An old copy that is restored before the key has ever started on this release with a record of the earlier one.

**Test.** `TestAnInheritedRecordSignsOnlyOnceTheAnchorHasNotedIt`, `TestASecondInheritedRecordIsACopy`, `TestARecordStaysInheritedUntilItIsAdopted`, `TestAnUpgradeIsNotedOnceAndOnlyForAKeyThatMayHaveSigned`, and the tests that start released homes.
