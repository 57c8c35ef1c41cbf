# Stops from empty accounts made a node refuse every sound payment

**Found by** a tester, a model, on real processes.

**How it showed.** 1,000 empty accounts posted 3,000 stops a second. After 12 s the node answered 429 to all else.

**Cause.** Stops and voids could go past the room's limit, paid or not, and still counted in it.

**Fix.** They have a room of their own, half as large, of which those that can't pay may fill a quarter. The ration of failing payments also took no account of `max_batch`, so on a small chain they could fill every batch. It is now at most a quarter of a batch.

**Cost.** A full node can hold a quarter more than before. An idle one takes fewer voids at once: 16,384 at the least. Overdrafts fail more slowly on a chain of under 1,024 payments a second.

**Test.** `TestStopsThatCannotPayKeepNothingElseOut` and `TestPaymentsThatFailTakeAtMostAQuarterOfSmallBatches`. Both failed first.
