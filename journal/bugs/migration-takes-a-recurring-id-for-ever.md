# A migration took a recurring ID for ever

**Found by** a tester, a model.

**How it showed.** An old wallet copied the stamp of a dated `rent` into its book. The migration imported it, and next month's rent was refused.

**Cause.** The book made the count whole, so no transaction was read, and the stamp passed for a plain order's record.

**Fix.** The reading goes on, from node to node, while some record has neither a proven payment nor an order in a book. If all have pruned it, the record is still imported, since skipping a plain one would pay a debt again, and the command says how many there are.

**Cost.** A migration with such records asks every node.

**Test.** `TestAMigrationImportsNothingThatItNeedNot`.
