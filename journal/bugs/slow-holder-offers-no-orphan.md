# A holder that never caught up offered no orphan

**Found by** a tester, a model, on real processes with links of 3 Mbit/s. `3a79a525` did the same.

**How it showed.** A holder came back on a link that was slower than the chain. It never offered its orphans, so their payments were `dropped`.

**Cause.** A node works out which orphans the new fork has parted from only once it has every batch up to the head. A node with a full disk already offered its orphans unread, and left it to its peers to tell which were carried. The rule named that one reason for being behind.

**Fix.** Any node that has been unable to work them out for as long as a report takes to repeat offers them unread. The wait keeps a node that is behind for a moment from offering what was carried.

**Test.** `TestAHolderThatNeverCatchesUpOffersItsOrphans`, which was the open bug's test. It allowed two minutes, and now allows 30 s.
