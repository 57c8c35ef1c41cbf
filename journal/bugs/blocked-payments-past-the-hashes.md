# Blocked payments past 16 million had no guard

**Found by** a model, as the price of bounding the shelf's hashes.

**How it showed.** In a test of the pool with its count of hashes set to the limit, a voter let in the rival of the next blocked payment. No run has had that many.

**Cause.** The guard took room for each payment, and a hostile old set can make any number.

**Fix.** Past the limit a node [notes each sender's span of nonces](../shelf-notes.md). The ledger bounds the senders that have accounts.

**Later.** [The replay](../replay.md) has no shelves. The ledger lists every orphan that waits, and its pause needs no memory of payments. `TestTooManyWaitingPaymentsMoveTheWindowOn`.

**Cost.** Such a sender's orders, and copies of its payments, wait until its orphans are read again. A voter that has not read them again refuses a proposer that has.

**Tests.** `TestABlockedPaymentPastTheLimitIsGuarded`, whose first check was an expected failure, and `TestKeysWithNoAccountTakeNoRoomFromAccounts`.
