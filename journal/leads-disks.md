# Leads on disks, snapshots and archives

Testers, who are models, left these from reading the code.

## Real, and mended

- [A kill between saving a proof and its block left a hole in the blocks](bugs/kill-between-a-proof-and-its-block.md).
- [Shedding deleted the copies without checking the originals](bugs/shedding-deletes-the-sound-copy.md).
- [Shedding never asked for the room that a mend lacked](bugs/mend-waits-beside-spare-history.md).
- [An I/O error in a fetched snapshot's last save ended the node](bugs/failed-save-over-old-files-ends-node.md).
- An archive with an emptied `data/` lost what peers pruned while it waited. [They now keep that](archives-hold-pruning.md).
- [The index and the fallback ended the node for a damaged batch, and so did the daily check for one that no peer had](bugs/damaged-batch-stops-a-start.md).
- [An archive could not mend rows under a lost long proof](bugs/archive-cannot-mend-under-a-lost-proof.md).
- `ledger_damaged` did not say that a restart reads the files again. It does now.

## Mended before

| Lead | Test |
|---|---|
| Under a quota, a mend never falls back to a patch. | `TestAMendTakesTheSmallerWayIfAQuotaRefusesAWholeFile` |
| A failed read of a new snapshot ends the node. | `TestNoFailedCallOnAFetchedSnapshotStopsTheNode` |
| Later snapshots rest on a deleted base. | `TestADeletedFileOfASnapshotIsMadeUpFor` |

By reading, a whole mend now comes first only with ample room, and the copies go by the room that is left.

## No change

These verdicts come from reading.

| Lead | Answer |
|---|---|
| Shedding ignores a joiner's pin. | True, but only once all older history is gone. The joiner needs every batch since that snapshot, which such a peer has no room for. A guest's pin could then pause its payments. The manual says so. |
| A stalled node may write a base each second. | True while accounts are being opened. It needs a base that fits in under a margin and a snapshot of changes, so under a gigabyte, and it costs only writes. |
| Shedding deletes the saved head of a damaged store. | A loan is a shortcut to what lenders hold, and stays in memory. Its room may be what the mend needs. |
| An archive with an emptied `data/` waits 2 minutes, and not 5 s, though every validator has pruned block 1. | True. It has asked only its two upstreams, so no quorum has said that it lacks the block. The wait costs time, and errs against leaving a gap. |
| An archive whose log of blocks was emptied gave 410 for old deposits, just after it became ready. | Not run again. Its node's history then starts at a snapshot, and until the archive has filled in the blocks up to that, answers cover only what follows the gap. A 410 says so, and denies nothing. |
| A node fetches batches before it first measures its disk. | The measure is posted as the loop starts. The 4 MB that one restart cost are not explained. |

[An earlier page](secrets-and-disk-leads.md) answers the leads on an archive's skips and its unmended rows. No real run has yet installed a download that started over.
