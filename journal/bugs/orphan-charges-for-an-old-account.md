# An orphan charged the opening fee for an old account

**Found by** a tester, a model. No release had it.

**How it showed.** A hostile old set said in an orphan that two pending payments had opened a saver's old account. Each paid 51 in fees, where 1 was due.

**Cause.** The replay charges an opening fee again if a deposit has since opened the payee, because the fee account may have spent that fee. The ledger did not know when an account was opened, so it went by whether the payee had ever sent a payment.

**Options.** Accounts are numbered as they open, so one count tells old from new. The trouble is who knows it.

| Option | Why it lost |
|---|---|
| Keep the checkpoint's count in the arrears | The first instalment can come an hour after the reset. A voter that has since started from a snapshot can't check the count, and a proposer can't name it. |
| Prove that count against the checkpoint's root | Somebody must keep the proof through restarts and pass it on, and a liar could leave it out. |
| Never charge again | The fee account's own revoked payment would fail, with no liar at all. |
| A record for each account that a deposit opens | It takes memory for ever, and a batch of movements would have to say which protocol it is of. |
| Count in the first batch of every fork | That costs a block after each reset, when payments are waiting. |

**Fix.** The ledger counts for itself, in [a census](../replay.md#fees), which voters demand before a new fork's first deposit or change of rules. The rule is one of validity, so it binds a carried batch too.

**Cost.** One more block before that deposit or change, only on a chain with an opening fee. A revoked payment whose payee another payment has opened before any census now pays no opening fee, since that one has.

**What is left.** The oldest census of three hours counts, since a second reset can revoke a replay. So an account counts as new if it was opened after another reset in that time.

**Tests.** `TestNoOrphanChargesForOpeningAnOldAccount`, which was the open bug's test, `TestACensusIsTakenOnceAndLapses` and `TestACensusComesBeforeANewForksFirstDeposit`.
