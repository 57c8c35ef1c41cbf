# A validator that could never catch up counted as voting

**Found by** a tester, a model.

**How it showed.** One of four validators had no room for the snapshot that it needed. Its peers counted all four as voting, and `status --check` passed. One planned stop then halted payments, with no warning.

**Cause.** Any vote counted, also one for nil or for an idle block.

**Fix.** Outside a carry, a validator does not count while it lacks over eight batches, and over 10 s of them.

**What is left.** The stranded node itself warns `not_voting` and `waiting`, but not `disk_low`.

**Cost.** None.

**Tests.** `TestAValidatorThatLacksTheBatchesIsSeenAsStranded`, and the case "a stranded validator" among the warnings.
