# A node that was short of room deleted the only sound copy of its ledger

**Found by** a tester, a model, by reading. A test bore it out.

**How it showed.** With one bad byte in the base, shedding deleted the copies, and no start could load the ledger.

**Cause.** Snapshots were checked only when one was written, which an idle chain never does.

**Fix.** Before a copy or another base goes for room, every piece of the newest served snapshot is read. Damage keeps the spares until it is mended.

**Cost.** One read of the ledger's files, before that room is freed.

**Test.** `TestSheddingKeepsTheCopyOfADamagedSnapshot`.
