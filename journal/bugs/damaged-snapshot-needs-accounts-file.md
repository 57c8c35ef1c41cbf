# A node with a damaged snapshot won't start without `accounts.csv`

**Found by** a model that tested the real programs.

**How it showed.** With one bit of its first snapshot flipped, and nothing pruned, it exited though peers had a sound one.

**Cause.** The file might be missing only if the stored batches did not lead on from genesis.

**Fix.** With no file and no sound snapshot, the store always starts bare, and fetches.

**Cost.** None.

**Test.** `TestADamagedFirstSnapshotNeedsNoAccountsFile`.
