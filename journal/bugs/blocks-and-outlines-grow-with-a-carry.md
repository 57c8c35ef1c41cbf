# After a very long carry, its block and its outline were too large to read

**Found by** a review, by a model, of what else grows with a carry.

**How it showed.** A block and its event listed every carried batch, and an outline every header. After about two days' batches the Go client's 8 MiB, the TypeScript client's 16 MiB or an archive's 64 MiB were passed. An archive could then never fill that stretch. Long before that, its 30 s for an outline would have run out on a slow link.

**Fix.** `?batches=N` bounds a block and its event, and both clients ask for 1, since they read only its height and time. An outline lists at most the newest 2,306 headers. The archive checks the anchor's signature first, which fixes how many there are, and then pages down through the rest, from a source or a peer. Its patience grows with the headers and the bodies to fetch, where it grew only with the payments.

Cutting every block's list short would have misled programs that sum a block's batches, so the default lists all. A first draft gave each page its own 30 s, which let a source that drips hold a fill for hours.

**Cost.** One parameter. A source that stalls holds a stretch of 1,024 batches for 24 s more.

**Test.** `TestBlocksAndOutlinesNeedNotGrowWithACarry`, `TestFetchesTheHeadersThatAnOutlineLeavesOut`, `TestTakesNothingFromALiar`.
