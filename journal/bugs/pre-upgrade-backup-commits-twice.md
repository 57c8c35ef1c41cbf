# Homes restored from a copy made before the upgrade committed a second block

**Found by** a tester, a model that had not written the code, on real processes, while trying to break the fix for restored homes.

**How it showed.** Two of four homes were copied while the chain was stopped for the upgrade, and later restored from those copies. Both trusted their records, and fork 0 got two blocks at one height.

**Cause.** An earlier release's record could not show that it was a copy, and was taken for whole if it showed a signature.

**A first fix** had each key post an `upgraded` entry at the anchor, so that a second such record counted as a copy. That spared the upgrade a reset. Another tester broke it: a key that was upgraded with no record posted no entry, and its old backup was trusted later.

**Fix.** [No witness vouches](known-4-restored-homes-commit-twice.md) for an earlier release's record, so none is trusted. The entry is gone.

**Cost.** The upgrade is one reset, which carries the receipts.

**Tests.** `TestOnlyTheNewestRecordIsTrustedAndOnlyUntilAReboot`, and those that start released homes.
