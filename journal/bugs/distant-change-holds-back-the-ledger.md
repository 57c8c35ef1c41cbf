# A distant change of the ledger's rules held back every later one

**Found by** a model that reviewed the journal's open points.

**How it showed.** A fee with no notice waited 30 days for the fee that it overruled.

**Cause.** Such changes began in the sequence of their enactments.

**Fix.** [Overtaking](../overtaking.md).

**Cost.** It needs protocol 7. The ledger's numbers of changes can run ahead of the log's.

**Test.** `TestADistantMistakeHoldsBackNoneOfTheLedgersRules`, whose open form failed before, and `TestTheLedgersChangesBeginAtTheirOwnDates`.
