# A repeat with one wrong letter in a made-up ID paid twice

**Found by** a tester, a model, on real processes.

**How it showed.** An interrupted payment was repeated with its printed `auto-` ID, as advised, with the last letter wrong. Both paid.

**Cause.** Any ID of that shape passed for a new order, since another device must be able to repeat one.

**Fix.** The last four letters of a made-up ID are now a checksum. An ID that fails it, or that a slip has put out of shape, is only looked up, and is refused if neither book nor ledger has it. The shape is unchanged, or the last release would take a new ID for an undated order and pay it again.

**Cost.** An unpaid ID that the last release made up needs its book, or its date as well. A caller's own ID of nearly that shape needs a date.

**Test.** `TestAMistypedMadeUpIDIsRefused`, the shared cases in `client/testdata/wallet.json`, and "a mistyped key of the wallet's own is refused" in `TestTheBookOfOrders`.
