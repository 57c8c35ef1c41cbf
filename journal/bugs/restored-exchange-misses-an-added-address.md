# A restored exchange missed an added address's deposits

**Found by.** A tester, which was a model, by reading.

**How it showed.** With an older `book.json` beside a newer `book.json.addresses`, the deposit was never credited.

**Cause.** No address looked new.

**Fix.** The book has a hash of the addresses that it has read for. If that differs, all count as new.

**Cost.** Such a start reads the chain again.

**Test.** `TestAnAddedAddressIsCreditedWithWhatItWasPaidBefore`, whose new step failed first.
