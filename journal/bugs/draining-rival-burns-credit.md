# A rival that emptied an account burned an honest owner's credit

**Found by** a review of [the owners](../owners.md#left-open), by a model. It had not been run.

**How it showed.** Every 2 s a simulated guest had each of four owners spread a chain of 1,000, and offered the proposers a rival of its first payment that emptied the account. For two fees a second, everyone else's p99 went from 1.4 to 5 s, for as long as it liked.

**Cause.** The rest of each chain became overdrafts, which batches ration, so they were the owner's debt. Others can't forgive that debt, since a hostile owner could do the same.

**Fix** (`internal/payments/pool/risks.go`). An owner that sees a balance fall below what it has spread is wary for a minute. A sender may then have 16 payments in runs, and twice what it last moved by. What a client can waste so follows the fees that it pays.

**Result.** The first round still takes the p99 to 4.2 s. After 10 s it is 1.44 s again, while the attack goes on. So a client can cause one such bump a minute.

**Cost.** At a wary owner, a long chain takes a few more blocks to reach full speed. We did not make that the rule at all times, since every payroll on a busy chain would pay for it.

**Tests.** `TestADrainingRivalBurnsLittleHonestCredit` and `TestAWaryOwnerSpreadsASenderFasterAsItPays`.

**A later attempt failed.** To spare the owner's other senders, we restrained only an account that had been emptied. The client simply uses its next account: the p99 after the first 10 s was 8.8 s, where the test allows 2. Until it has paid, such an account looks like any other, so `TestOpenOnePayersFeeSlowsAnOwnersOtherSenders` stays.
