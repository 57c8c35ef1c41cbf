# A restore could take a second history for the first

**Found by** a model, while listing what earlier fixes had left. Tests of the anchor's server showed each case.

**How it showed.**

- The holder of a given-up history was heard 3 s before any validator, and the anchor took its entries.
- A backup of a second history, signed on a clock that was behind, was joined to the first history's summary.
- A node whose log ended inside a restore's gap was stranded, since the anchor could not vouch for it.

**Cause.** No hash spans a gap or an entry that has yet to arrive, so histories were told apart by dates, or not at all.

**Fix.** A history can branch only where the anchor starts. So each start first writes a `token` entry, and the list of those, by index and hash, is the log's *lineage*. Summaries carry it. Two logs are the same up to a length if their lineages are, as with Raft's terms.

- A summary follows a log only if their lineages agree. The anchor checks that before it skips, and so does a node inside a gap, which therefore needs no bridge.
- Validators name their lineage when they hand entries back. The anchor takes none until a quorum has been heard, and cuts a page where over a third of the stake goes another way. That also keeps out entries which an earlier restore lost.

This deletes the rule that refused entries by their dates, and its exception.

**What lost.** A flag on a start's first entry would have saved an entry. But that entry may be a proof, which released wallets hash.

**Cost.** One entry for each start, and 40 bytes in each summary and hand-back. Earlier releases marked no start, so a log that ends before the upgrade is still held to a summary by its last date, and a second history from then is noticed only once validators contradict it. A validator that holds a second history counts as faulty.

**A fault in the fix.** A tester, a model, restored the anchor from before a reset whose old set was dead, and it never took the new set's entries, since only those could show it that set. So a key that showed its own registration opened the way after 15 s, and for a set that only shrinks so did over a third of a known set. [That let a second history in](second-historys-joiner-spoils-a-restore.md), and was replaced.

The first test below also lost a case when this fix rewrote it: false entries under a true newest proof. A model's review noticed. The case is back, with a true lineage as well, and so is the stage in which one honest validator has been heard. That stage failed: with a validator as the holder, the two made over a third, and the anchor took the second history. The replacement above mends it.

**Tests.** `TestAHolderOfASecondHistoryCannotSpoilARestore`, `TestEntriesThatTheChainWentOnWithoutCannotSpoilARestore`, `TestASecondHistoryIsNotJoinedToTheFirstByASummary`, `TestANodeWhoseLogEndsInAGapIsSentTheSummary`, `TestANodeInsideAGapSkipsOnlyToASummaryOfItsOwnHistory`, `TestANodeCrossesTheGapOfARestoreAndAnotherRefillsIt`.
