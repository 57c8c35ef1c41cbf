# An upgraded Go wallet paid again what another device had paid

**Found by.** A tester, a model that had not written the code, on real processes.

**How it showed.** A record of `d42cbc8` was opened by the next release, which then paid a paid debt with no doubt.

**Cause.** The old record's floor was saved as the nonce up to which the book knew every payment. It had meant only that those nonces were used.

**Fix.** The floor stays a floor. Only payments that the record really lists count as known.

**Cost.** The first order with a key looks up the account's earlier payments, and is held if they are pruned.

**Test.** `TestReleasedRecordsOpenWhole`.

**Since the rewrite for orders,** its story is in `TestARecordFromBeforeBooksConverts`.
