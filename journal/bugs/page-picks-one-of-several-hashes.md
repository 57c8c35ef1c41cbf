# The live page showed a payer's account as FINAL for a dropped payment

**Found by** a tester, a model, in Chromium.

**How it showed.** A pasted text had the payment's ID and its payer's address.

**Cause.** With the spaces gone, the ID ran into the letters beside it, which left the address as the only hash. An account's balance bore a payment's badge.

**Fix.** A text with several hashes, or a piece of another, gets a question. Balances are labelled in words.

**Cost.** None.

**Test.** `TestThePageCallsThingsWhatTheyAre`, in Chromium.
