# Four paths went past the check of dates

**Found by** a tester, a model, on real processes.

**How it showed.** An ID that was final under another date paid again: by `pending --wait` or `resume`, by the repeat of an undated order if that date was a midnight, if the first node was cut off, and if only the first node had pruned the payment.

**Cause.** The check ran only for `pay`, tried no midnights for a repeat, and took the first node's list whatever that covered.

**Fix.** Both wallets check before they resend, unless the payment has expired. A repeat with no date tries the midnights, among up to 256 payments since it was signed. A cut-off node's list counts for nothing, and after a pruned one the other nodes are asked.

**Cost.** A resume makes two or three more calls for each order with an ID. A refused order stays `sent` until it is cancelled or lapses, and fails each resume until then. A quiet payer on a chain that prunes asks every node for each new order, and waits 1 s for one that hangs.

**Test.** `TestNoPathGoesPastTheCheckOfDates`, and three stories of `model/spelling.ts`. All failed first. TypeScript already passed over a node that was cut off at its first call. It now does so later too, which has no test.

**What that missed.** A second tester, a model, showed three more, and the first was new. In a halt every follower is cut off, so every list was thrown away. A link of 1.2 s was too slow for the other nodes' second. A busy payer's payee had a pruned list that nobody noticed. A stale list now counts as far as it shows a payment, the wait grows with the first node's, and the payee's list counts as the payer's does. So on a chain that prunes, most dated orders now ask every node. Each has a case in the Go test, which failed first. TypeScript has a story of the slow link, and only the tester's scripts for the other two.
