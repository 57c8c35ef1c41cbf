# In a backlog, younger payments passed a wallet's second

**Found by** a tester, a model, on real processes. [The pacing of hand-overs](hand-overs-swamp-an-owner.md) had brought it.

**How it showed.** With batches of 256, a wallet's second payment, or a lone overdraft, waited behind 97% of 11,000 younger ones. In a lasting overload the overdraft expired, with the payment behind it.

**Cause.** A node handed over every sender's next payment before any other, and kept its queue in that order, so age was lost.

**Fix.** The queue stays in order of age. The oldest payments with no gap before them count as able to pay at once. They may be free overdrafts, so they get only half of what the pace may grow by, and blocks still fill. In the tester's script 2% then went first, and nothing of the wallets' expired.

**Cost.** Under a flood of overdrafts, a burst at one node should take twice as many blocks to fill batches. We did not measure that.

**Test.** `TestYoungerPaymentsDoNotKeepAnOldOneFromItsOwner`.
