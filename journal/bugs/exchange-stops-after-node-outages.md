# The exchange stopped for good after each node had one long outage

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** Three nodes were stopped in turn, each for longer than the others retain. The last two deposits were never credited.

**Cause.** A node that had pruned past its cursor was read no further until some node gave that very cursor, though the other readers had long covered the stretch.

**Fix.** The node starts again at its oldest block at once, and the book keeps what that skips as a gap. A gap shrinks by what any node has been read through without a break, and is otherwise asked for and logged until an archive gives it. The book also has a lock now, since two processes would overwrite each other's credits.

**Cost.** Later deposits are credited while an older gap is open. `TestArchivesServeWhatNodesHavePruned` held that the cursor stays put, and now holds that the gap stays until the archive closes it.

**Test.** `TestGoesOnAfterEachNodeWasOutOfReachInTurn`.
