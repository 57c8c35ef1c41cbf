# A new ID passed for an old nonce payment whose salt matched by chance

**Found by** a tester, a model, on real processes.

**How it showed.** A key had made 2,000 equal payments. A new invoice on those terms was reported as final, even with `--held pay`, and its payee got nothing.

**Cause.** A salt has 21 bits, and the wallet tried it against every equal payment. It also took a payment that had closed another order.

**Fix.** A salt closes an order by itself only among at most 20 equal payments. Among more, the order is held: `pay` pays it, and `skip` takes the payment. Letting `pay` always overrule a salt was the simpler fix, but a script that always passes it would then pay each true repeat twice. [One function](../one-verdict-for-both-wallets.md) rules on this in both wallets.

**Cost.** A true repeat among many equal payments needs an answer. Among few, a salt still matches by chance for up to one new ID in 100,000.

**Test.** `TestASaltAmongManyEqualPaymentsMayBeChance`, its namesake in `TestTheBookOfOrders`, and `TestSharedVerdicts`.

**What is left.** `TestOpenASaltMatchesByChance` shows such a match, which is a limit of the design.
