# Two restored homes committed a second block at one height

**Found by** reviews of the protocol, and shown on real processes by a tester. All were models.

**How it showed.** Two of four homes came back from a backup, `signer/` included, and the only peer in reach was as far behind. They committed a rival at a height that was already committed.

**Cause.** A node trusts its record when the chain can't do without it, and nothing in a record showed that it was a copy.

**Fix.** Each write puts the file's inode and the time into the record. At a start, another inode shows a copy, and a time of change over 2 s past the last write shows a copy written back in place. No tool can set that time. Either way the node is recovering, and keeps the lock that the copy shows. An inode with a birth time was the first idea, but `cp` over the old file keeps both.

**Cost.** One `fstat` for each signature. A record that was moved to another disk, or touched by `chown` or `chmod`, counts as lost. So can one whose last, unsynced write a power cut tore from its inode. Such a node sits out a block or two, and if the quorum needs it there is a renewal.

**Still open.** A snapshot of the whole disk brings back the inode and its times, and so does not show. Nor does a restored record that an earlier release wrote.

**Test.** `TestARestoredRecordIsNotTrusted`.
