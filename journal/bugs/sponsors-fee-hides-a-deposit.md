# A sponsor's fee could hide a deposit

**Found by** the Go wallet's author, while teaching statements to read postings.

**How it showed.** With only one node to ask, a wallet takes an account's list as whole if it adds up to the proven balance and count. A lying node left out a deposit of 2 and a sponsored fee of 2, and the list still added up.

**Cause.** That check rests on every debit raising the count. A sponsor's fee raised none, and set no flag.

**Fix.** Sponsoring sets `no_plain`, which already tells both wallets not to go by totals. So a sponsor with a past must migrate first. Raising its count would have done too, but would have used up the next nonce of a key that pays by nonces.

**Test.** `TestALoneNodeCannotHideASponsorsFeeAndAnEqualDeposit`.
