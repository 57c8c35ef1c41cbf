# A row lost its past when it moved to the plain name

**Found by** a tester, a model, on real processes, in two ways.

**How it showed.** The last release had begun a payroll in NFD. A wage that was then paid by hand paid again with no doubt. An unchanged sheet was refused for having new rows.

**Cause.** The row under the plain name was a new entry of the book, and so later than the payment by hand.

**Fix.** It keeps the former entry's number, and is new only if the book lacks it under every spelling.

**Cost.** None.

**Test.** `TestARowKeepsItsPastUnderItsPlainName`, whose two cases failed first.
