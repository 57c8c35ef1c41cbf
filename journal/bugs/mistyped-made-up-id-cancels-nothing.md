# A cancel of a mistyped made-up ID said CANCELLED

**Found by** a tester, a model, on real processes.

**How it showed.** The cancel had one wrong letter and exited 0, and the real order then paid.

**Cause.** A cancel refused an ID that the book lacked, unless it was made up.

**Fix.** Made-up IDs have [a checksum](mistyped-made-up-id-pays-again.md), which every cancel checks.

**Cost.** As there.

**Test.** `TestAMistypedMadeUpIDIsRefused`, the shared cases in `client/testdata/wallet.json`, and "a mistyped key of the wallet's own is refused" in `TestTheBookOfOrders`.
