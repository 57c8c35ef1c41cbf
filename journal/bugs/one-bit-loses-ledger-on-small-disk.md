# A node sees that its base is damaged, and loses the ledger at a clean restart

**Found by** a model that tested the real programs.

**How it showed.** With a bit flipped in the manifest of a base of 19 MB, and 34 MB free, the only validator logged that it had no room, pruned on, and did not come back from a restart.

**Cause.** Mending was allowed only the room that a spare base is. Damage was not remembered, so it raised no warning and held no pruning back. Damage that a peer's read found waited for the next snapshot, and a deleted file was never noticed, since its open handle still reads.

**Fix.** The store remembers damage, and [the plan](../disk-plan.md) mends it first: by a whole file, or by restating what can't be read. Until then nothing is deleted, the node warns `ledger_damaged`, and it tries every 10 s.

**Cost.** A mend ends the older snapshots, so a peer that was fetching one begins again. A node with no room to mend fills its disk sooner.

**Test.** `TestDamageThatIsFoundWhileRunningIsMended`, now with no room for a whole file, `TestDamageIsMendedAtOnceAndThenTriedAgain`, and those in `mend_test.go`.
