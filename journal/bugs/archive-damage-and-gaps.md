# An archive left its damage for clients to find, and hid what lay before a gap

**Found by** a model, in [the third hunt for false answers](../third-hunt-for-false-answers.md) and in [the archive's own notes](../archive.md#not-done).

**How it showed.** Damage gave 500 only when a client read it, or stopped the node when a merge did. The remedy for one bad row was to give up the whole archive. After a gap, an account's pages never reached the older payments that the archive held.

**Fix.**
- A scrub reads every file after each start, daily, and after a failed read. It also looks each batch up in the index, which finds runs that a second process wrote before the folder had a lock. It starts at a random block, so frequent restarts leave no part unread.
- Damaged rows are fetched again with an anchored outline, which must agree with every block that can still be read, and are written in place. Only a lost batch row moves its payments to the table's end, since it alone said where they were.
- A damaged index is worked out again beside the old one while the node runs. A merge that meets damage no longer stops the node.
- A page whose `cursor` or `until` lies before a gap is served from there. At the gap it says `more`, and the next call gets 410.
- `archive_damaged` and `archive_behind` warn of unmended damage, and of an archive that trails its node.

**Designs that lost.** Cutting the damaged blocks out as a gap would have reused the filling of gaps, but with no source one bad row would then cut every list short. Starting every list at the oldest span would have ended each with 410, so no reader could reach new deposits.

**Cost.** A scrub works a tenth of the time until it is through; its length on a large archive was not measured. A new index needs room for twice the old one. Moved payments leave their old rows unused, and `contents` then gains a field.

**What is left.** A row that no source has stays damaged, and gives 500. Two more holes were closed later: [a bad row kept the index from being rebuilt](one-bad-row-blocks-index.md), and [damaged contents stopped the start](damaged-contents-stop-an-archive.md).

**Tests.** `mend_test.go` harms or deletes each file in turn, cuts the power at each step of a repair, and offers a forger and a second history as sources. `TestAnArchiveListsWhatItHoldsFromBeforeAGap` covers the pages. On real processes, with bits flipped in every table and run, 1,000 proofs gave 500 with no source, and all came back with one: after a start, and again under a running node.
