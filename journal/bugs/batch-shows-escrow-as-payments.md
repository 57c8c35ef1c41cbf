# A batch's JSON showed the escrow's entries as payments

**Found by** a tester, a model, that copied every batch into a database.

**How it showed.** The escrow's opening was a paid row of 10¹⁵, and a claim was a payment from an exit to itself, so a replay left 1,200 in an empty exit. The rows had no fee. They had no time either, and after a reset the block's was 18 s later than the receipt's.

**Cause.** An entry's kind hides in the ranges of its nonce, and the JSON passed on only the raw fields. The fee follows from the rules of that batch, which the answer did not name.

**Fix.** Each row has `kind`, `time` and `fee`, and the batch has `fee_account`, without which the fees could be taken from their payers but given to nobody. An account's payments showed a claim in the same way, so those rows have the kind too. The binary lists hold no amounts, and are unchanged.

**Test.** `TestABatchsRowsAloneGiveEveryBalance` replays the JSON by the manual's table, through a change of the fee and of its account, and compares every balance with the ledger's.
