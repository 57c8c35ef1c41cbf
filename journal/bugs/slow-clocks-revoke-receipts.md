# Clocks that fell back made holders give up their orphans

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** All machines rebooted with clocks 45 s slow, while the last blocks were not anchored. The renewal's fork parted from orphans that every validator held, and a rival replaced a `committed` payment.

**Cause.** An orphan dated over 20 s ahead was taken for a hostile old set's, which could otherwise move the chain's time on at will.

**Fix.** A date is not doubted if the set that certified it shares two-thirds of its stake with the new one. Under a third of the new set is faulty, so a third of the old was honest, and their clocks took that date. All voters work this out alike, from the anchor's log.

**Cost.** After such a carry, batches bear one time until the clocks catch up, as after [a joint jump](joint-clock-jump.md).

**A second fix** covers a reset that replaces over a third of the stake. A node saves its clock's reading ahead of each block, once the anchor has borne that clock out, and reports the latest. It takes a date that its own reading allows, or that a third of the new set's readings do. A hostile old set can move neither. Having announced the block is not enough, since a follower takes a commit of any date. The [signing record](../alternatives/clock-in-the-record.patch) was the wrong place, since followers sign nothing.

**Its cost.** One 8-byte record with each write to the block log, in the same sync. If the quorum needs such a holder, and under a third of the new set was running then, only idle blocks commit until the clocks catch up. No receipt is lost.

**Still open** if over two-thirds of the new set was not running. Those nodes get the very messages that a hostile old set would send with true clocks, and taking that date would put the chain's time ahead for good. The anchor's time of the reset covers a deadline that it lived through, but it can vouch for nothing that was committed while it was down.

**Test.** `TestClocksThatFallBackRevokeNoReceipt`. The tester's script passes. `TestClocksThatFallBackRevokeNoReceiptOfAReplacedSet` and `TestALateDateIsCarriedOnlyOnAnHonestClocksWord` hold the second fix. `TestOpenClocksThatFallBackRevokeReceiptsBeforeAColdSet` is expected to fail.
