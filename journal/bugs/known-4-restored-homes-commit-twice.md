# Two restored homes committed a second block at one height

**Found by** reviews of the protocol, and shown on real processes by a tester. All were models.

**How it showed.** Two of four homes came back from a backup, `signer/` included, and the only peer in reach was as far behind. They committed a rival at a height that was already committed.

**Cause.** A node trusts its record when the chain can't do without it, and nothing in a record showed that it was a copy.

**Fix.** Each write puts the file's inode and the time into the record. At a start, another inode shows a copy, and a time of change over 2 s past the last write shows a copy written back in place. No tool can set that time. Either way the node is recovering, and keeps the lock that the copy shows. An inode with a birth time was the first idea, but `cp` over the old file keeps both.

**Cost.** One `fstat` for each signature. A record that was moved to another disk, or touched by `chown` or `chmod`, counts as lost. So can one whose last, unsynced write a power cut tore from its inode. Such a node sits out a block or two, and if the quorum needs it there is a renewal.

**Still open.** A snapshot of the whole disk brings back the inode and its times, and so does not show. A record that an earlier release wrote has no imprint, and [a guard of its own](pre-upgrade-backup-commits-twice.md).

**Tried: a new fork in place of all trust.** `alternatives/fork-in-place-of-trust.patch` has a node ask for a renewal wherever it would have signed on its record's word, unless its key first started in this process. That would close snapshots too, since no lost signature is for a fork that opens later. It needs a renewal to come within a second of the last fork.

Random seeds 1 to 400 passed with it. But 186 of them had a renewal, against 50 of 1,500 without it, and the slowest anchoring went from 8.3 s to 20 s. Each reset also restarts the simulator's clocks, so those passes show less than they seem to. Twelve directed tests failed. Some only assume the old rule, or nodes that begin with a record. Others are promises: a power cut caused a reset, joiners that lost power during their first start had no block within 10 s of the fork block in one seed, and joiners that lost power while they borrowed the state did not get their fork's carry anchored. Those causes were not traced. So every upgrade, and every restart of a node that the quorum needs, would be a reset that takes all unanchored receipts back and may revoke some. That is a common harm in exchange for a rare one, and it was not kept.

**Test.** `TestARestoredRecordIsNotTrusted`.
