# An ID paid again with the date of its repeat, or without its padding

**Found by** a reviewer of the journal, a model. Both were listed as limits of the design.

**How it showed.** A worker with no book dated each try by its clock, or gave `"a"` for the last release's `"a "`.

**Cause.** The date and the bytes are in the order's hash, and a dated order looked at nothing.

**Fix.** Both wallets look for [aliases](../aliases-of-an-order.md), as far as those can be guessed.

**Cost.** One or two calls before each new dated order.

**Test.** `TestARepeatThatIsDatedByTheClockIsRefused`, `TestAnIDThatTheLastReleasePaidWithPaddingIsRefusedWithout`, and their stories in `model/spelling.ts`, all seen to fail first.

**What is left,** as limits of the design. A date that is over 20 minutes from the first looks like a debt that recurs: `TestOpenAnIDPaysAgainWithAnotherDate`. Unusual padding can't be guessed from a hash: `TestOpenAnOrderThatTheLastReleasePaidWithPaddingIsNotGuessed`. [An alias that is on its way](alias-on-its-way-pays-too.md) is an open bug.
