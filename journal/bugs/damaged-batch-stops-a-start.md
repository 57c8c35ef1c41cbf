# A damaged batch stopped its node for good, if a start, an execution or the fallback met it

**Found by** a tester, a model, for the fallback (`overtakes/damaged-orphan-stops-holder`), and by reading for the rest.

**How it showed.** The node exited, and refused every later start, though a linked peer had the batch. The only cure was to empty `data/`, with all its sound orphans.

**Cause.** The log of batches refused to open past a damaged record, and any job's failed read ended the node.

**Fix.** A start passes over a damaged or unreadable record, and finds the next by its checksum. It deletes nothing, and such a file gets no index, so bytes that read wrongly once are there at the next start. The replica already copes with a batch whose parent it lacks, since a loan leaves those, and fetches the hole or a snapshot. A job that meets damage has the file's index deleted, and the node starts afresh in the same process. So does an unanchored batch that no peer supplies, which the node must stop claiming. For a final one it goes on, since its ledger in memory may be the last.

The mend in place also asked only peers whose status covered the batch's number, which says nothing of an orphan. It now asks any, and first its own archive. After a mend it reads every batch again, since a bad sector spans several. Both were a tester's leads.

**Our first fix gave up the rest of a file at a sector that could not be read.** A tester, a model, showed that this hid a sole holder's sound orphans (`patches/bad-sector-hides-sound-batches`). Such a sector now counts as zeros. `TestABadSectorCostsAStartOnlyTheBatchesInIt` failed first. So did `TestALogGoesOnAfterABadSectorRefusesARewrite`: a mend that such a sector refused had ended all writes to the log.

**Going on was not enough.** The same tester restarted a lone node whose final batch had stayed damaged, and it never came back (`patches/known-damage-loses-ledger-at-restart`). A node now takes a snapshot past any batch that it finds damaged. Damage that the only holder first meets at a start still costs it the ledger, as [a batch that is gone](../../docs/known-issues.md#limits-of-the-design) does.

**Options that were not built.**

| Option | Why not |
|---|---|
| Have the job wait for the mend | It waits under the final state's lock, and has no way on if peers have pruned the batch. |
| Cut the log at the damage | That destroys later batches, which may be the last copies. |
| Keep the damaged record listed, and mend it in place | Its header may be what is damaged. |

**Cost.** A fresh start, which forgets the waiting payments. A hole below the newest snapshot costs that node the history before it.

**Tests.** `TestAStartLosesOnlyTheBatchThatIsDamaged`, which was `TestOpenAStartStopsAtDamageInTheNewestFileOfBatches`, `TestBatchesThatOneStartCouldNotReadAreThereAtTheNext`, `TestAStartDoesWithoutTheBatchThatAnExecutionFoundDamaged`, `TestAStartFetchesADamagedBatchAgain`, `TestTwoHoldersMakeUpForADamagedOrphan`, and on real sockets the tests in `internal/node/damage_test.go`. Those replace `TestDamageInASealedBatchStopsTheNode`, which demanded the stop.
