# A forced withdrawal paid beside a dated one with its ID

**Found by** a tester, a model, on the real programs.

**How it showed.** A dated withdrawal timed out, and its owner forced it under the same ID with no date, as the command advised. The anchor paid out both.

**Cause.** The ledger read only the lasting record for a forced withdrawal, and not the ID's stamp.

**Fix.** From protocol 9 on the anchor marks each forced withdrawal `heeds_stamp`, and the ledger fails such an entry while a stamp takes its ID. The mark keeps stored batches as they were.

**Cost.** Until protocol 9 is on, both can still pay.

**Tests.** `TestWhenAForcedWithdrawalFails`.
