# A change of the fee fails a revoked payment

**Found by** a tester, a model, by reading.

**How it shows.** A payment spends all of a balance, and is revoked. The new fork raises the fee before the holder returns, so the payment fails.

**Cause.** A payment pays by the rules of its batch, and the new fork makes a change as soon as it is due.

**An attempt that failed.** [A patch](../alternatives/dearer-rules-wait-for-holders.patch) has proposers put off a dearer fee, or a new fee account, while payments are owed or a holder may be unheard. In 2 of 150 simulated seeds with changes of rules (3 and 9), an approved change then did not come in time, and none of the 150 fails without it. A node [can't learn that nothing is owed](resent-payment-fails-before-its-holder.md), so a change could wait for 70 minutes. So would a move away from a stolen fee account, and every change behind it, since each holds all the rules.

Nor is waiting always right. If the old fork had made the change, its later payments need the new fee or fee account, and only the holder knows where that point was.

**Fix.** [The replay](../replay.md) charges each orphan's own fees, and lists them as amendments, so released wallets can prove them.

**Tests.** `TestWhatComesOfARevokedPayment`, `TestRestatedFeesAreMergedUndoneAndProven`.
