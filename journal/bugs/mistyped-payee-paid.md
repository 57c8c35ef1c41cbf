# TypeScript paid a mistyped address with no checksum

**Found by** a tester, a model, on real processes.

**How it showed.** A new payee's address was given in small letters with one wrong digit. The command refused it, and `pay` and `payMany` paid it.

**Cause.** The library checked only the curve, which passes one slip in 16.

**Fix.** `pay`, `sign`, `withdraw` and `payMany` refuse a payee with neither checksum nor account. An order that the book has is not checked again. Go's manual now reads a payee with `Client.Payee`.

**Cost.** A new payee needs its checksum. One without costs a lookup before the order is recorded. If only one node answers, its word that the account exists is enough.

**Test.** "a payee with no checksum needs an account" in `TestTheBookOfOrders`.
