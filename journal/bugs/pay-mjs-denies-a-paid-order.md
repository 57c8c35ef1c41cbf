# `pay.mjs` said that a paid order had other terms

**Found by** a tester, a model, on the real programs.

**How it showed.** It repeated an order that `kestrel wallet` had paid on the same terms.

**Cause.** For an order that a transaction paid, the node gave the proof of its lead, and a plain wallet compares that entry's payee and amount with its own.

**Fix.** The node leaves that proof out, and gives the table's.

**Cost.** Such a wallet learns that the order has paid, and not on what terms.

**Tests.** `TestPayFromJavaScript`.
