# Repeating a paid order said "nothing was sent"

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** With a lower-case address and the nodes down, the repeat failed where it should have answered from the book.

**Cause.** Our own [check of the payee](mistyped-address-is-paid.md) ran before the book was asked, and only open orders vouched for an address.

**Fix.** An ID that the book has is not checked again.

**Cost.** None.

**Test.** `TestAnAddressWithNoChecksumAndNoAccountIsNotPaidUnasked`.
