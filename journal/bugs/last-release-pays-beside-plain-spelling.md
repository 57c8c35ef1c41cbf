# The last release's payment paid beside the plain spelling's

**Found by** the author of the first fix for spellings, a model, by reading.

**How it showed.** The last release had a payment for an ID in NFD on its way. An upgraded device repeated the same bytes, and both paid.

**Cause.** They signed under two order keys, and no lookup shows a payment that has not entered.

**Fix.** An order has [one identity](../one-identity-for-an-order.md): the given spelling is forwarded first, and a payroll keeps the form of its accents.

**Cost.** One fee and one wait for finality, if the ID or name is not plain.

**Test.** `TestAnOrderOfTheLastReleasePaysOnceUnderItsPlainSpelling`, and the stories of `model/spelling.ts`.
