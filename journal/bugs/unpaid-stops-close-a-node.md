# Stops from empty accounts made a node refuse every sound payment

**Found by** a tester, a model, on real processes.

**How it showed.** 1,000 empty accounts posted 3,000 stops a second. After 12 s the node answered 429 to all else.

**Cause.** Stops and voids could go past the room's limit, paid or not, and still counted in it.

**Fix.** They have a room of their own, half as large, of which those that can't pay may fill a quarter. The ration of failing payments also took no account of `max_batch`, so on a small chain they could fill every batch. It is now a quarter of what batches hold, from 64 to 256 a second.

**Cost.** A full node can hold a quarter more than before. An idle one takes fewer voids at once: 16,384 at the least. Overdrafts fail more slowly on a chain of under 1,024 payments a second.

**Test.** `TestStopsThatCannotPayKeepNothingElseOut` and `TestPaymentsThatFailTakeAtMostAQuarterOfSmallBatches`. Both failed first.

**What failed, and what is left.** With no floor, the simulator's chains of 8 and 16 payments a batch no longer filled their batches. So a chain of under 256 payments a second can still lose more than a quarter. The ration is real room on any chain: in the tester's case, at four-fifths of capacity, no sound payment is refused now, but 350 to 439 of each 500 commit in the same 10 s.
