# An ID with a space at its end was two orders

**Found by** a tester, a model, on real processes.

**How it showed.** TypeScript paid `"payout-1 "`, and the command paid it again. A cancel by the command did not bind TypeScript.

**Cause.** The command trimmed IDs, and neither library did.

**Fix.** The libraries [find the spelling](accented-name-pays-twice.md), and the commands pass an ID as it was given. `examples/pay.mjs` looks nothing up, so it refuses such an ID.

**Cost.** As there. An order that the last release signed with padding is found only if it is given with that padding.

**Test.** `TestEverySpellingOfAnIDIsOneOrder`, and the stories of `model/spelling.ts` in `TestTheBookOfOrders`.
