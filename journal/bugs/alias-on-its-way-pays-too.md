# An ID pays again with another date while its first payment is on its way

**Found by** a model, with [the check of aliases](id-pays-again-with-a-near-date.md), in `3136a7f4`.

**How it shows.** A dated order's payment is held on its way, and the book is lost. The same ID is then paid with a later date, and both pay.

**Cause.** The date is in the order's key, so the ledger sees two orders. The wallet looks for aliases only among payments that a node lists, and none lists this one yet.

**Fix.** None. A key without the date would let the ledger refuse it, but every correct repeat across this release and the last would then pay twice. [The options](../aliases-of-an-order.md#options) were weighed, and that one was not built.

**Test.** `TestOpenAnAliasThatIsOnItsWayPaysToo`.
