# An ID paid again without its date

**Found by** a reviewer of the journal, a model.

**How it showed.** A second device repeated a dated order with no date, and it paid.

**Cause.** The date is in the order's hash.

**Fix.** An undated order has already seen every record of its key, so the wallets try the ID with the likely dates. That is only a part of the bug. Two dates look like a debt that recurs, which the manual allows. A dated order that looked for the undated one would cost each worker a round trip, and was not built.

**Cost.** Up to about 1,100 hashes of an order in Go, and 320 in TypeScript, for each new undated one.

**Test.** `TestAnIDThatPaidWithADateIsRefusedWithout`, and its story in `TestTheBookOfOrders`.
