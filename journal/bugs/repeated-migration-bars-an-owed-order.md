# A repeated migration barred an order that was owed

**Found by** a tester, a model.

**How it showed.** The first `migrate` proved an old order unpaid. Once a later payment was pruned, a repeat imported that order as doubtful, and it could never pay.

**Cause.** A repeat went by the account's present count, and took any gap as the payer's word.

**Fix.** A past is whole if it explains the count at the migration. The ledger keeps only a hash of that count, in the name of the migration's own order, so the command looks up the count that it can explain. If that fails, it imports no doubtful order without `--trust-book`, and says so.

**Cost.** A late book with an unfinished order can need an archive.

**Test.** `TestAMigrationImportsNothingThatItNeedNot`.
