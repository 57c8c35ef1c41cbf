# Clocks that fell back made holders give up their orphans

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** All machines rebooted with clocks 45 s slow, while the last blocks were not anchored. The renewal's fork parted from orphans that every validator held, and a rival replaced a `committed` payment.

**Cause.** An orphan dated over 20 s ahead was taken for a hostile old set's, which could otherwise move the chain's time on at will.

**Fix.** A date is not doubted if the set that certified it shares two-thirds of its stake with the new one. Under a third of the new set is faulty, so a third of the old was honest, and their clocks took that date. All voters work this out alike, from the anchor's log.

**Cost.** After such a carry, batches bear one time until the clocks catch up, as after [a joint jump](joint-clock-jump.md).

**Still open** if the same reset replaces over a third of the stake. A joiner that was not there sees just what it would see from a hostile old set, so no rule can serve it in both cases. Holders could [record what their clocks said](../alternatives/clock-in-the-record.patch), but would then insist on a carry that such joiners refuse, and no payment would commit until the clocks caught up. That was not built.

**Test.** `TestClocksThatFallBackRevokeNoReceipt`. The tester's script passes. `TestOpenClocksThatFallBackRevokeReceiptsOfAReplacedSet` is expected to fail.
