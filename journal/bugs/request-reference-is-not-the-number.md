# A request's reference 1001 was text, so no search found it

**Found by** a tester, a model, on the real programs.

**How it showed.** `history --reference 1001` found no payment after a checkout of that invoice.

**Cause.** `request` stored digits as text, and every other command reads them as a number.

**Fix.** The command reads a number as the others do, and the link has a field `number`. Giving `reference` a new meaning would have had earlier wallets pay other terms than the seller awaits.

**Cost.** An earlier wallet refuses a link with a number.

**Tests.** `TestEveryPayingCommandIsNotedAndCanBeCancelled` and `TestLinksReadAsInGo`.
