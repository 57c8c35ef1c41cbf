# A revoked forced withdrawal stranded another payer's

**Found by** a tester, a model.

**How it showed.** A forced withdrawal opened an exit, and another payer then withdrew all it had to the same address. A reset revoked both. The second never came back, since it now owed an opening fee that it could not pay.

**Cause.** A forced withdrawal lapses on a later fork, and so opened nothing.

**Fix.** From protocol 9, one that lapses still opens its exit, with nothing in it. The anchor's mark `heeds_stamp` says so, and stored batches execute as before.

Letting any revoked payment open its payee for free would have ended more cases. But a hostile old set could then fill the ledger with no opening fee.

**Cost.** A reset can open up to 512 exits for nothing, each for a funded account's forced withdrawal.

**Test.** `TestARevokedForcedWithdrawalStrandsNoOtherToItsAddress`, which was the open bug's.
