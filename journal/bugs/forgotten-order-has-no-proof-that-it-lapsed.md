# A forgotten order has no proof that it lapsed

**Found by** a model, as it built the table of orders. **Open.**

**How it shows.** An order's payment expires, and the ledger's table then forgets that time. No node can prove that the order did not enter, so a wallet can renew it only from its account's history.

**Cause.** A proof of absence needs the table's records from the payment's since on. Nodes keep only a bounded number of forgotten spans, and only in memory.

**An attempt that failed.** [A patch](../alternatives/forgotten-spans-of-any-age.patch) keeps 512 spans whatever their age. It ends nothing on a busy chain, or after a restart.

**Test.** `TestOpenAnOrderThatTheTableHasForgottenHasNoProofThatItLapsed` is expected to fail.
