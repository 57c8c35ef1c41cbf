# A name with an accent paid twice in Unicode's other form

**Found by** a tester, a model, on real processes.

**How it showed.** One device paid `salaires-février.csv` and the order `Müller-17`. Another had the same names with their accents decomposed, and paid both again.

**Cause.** The ledger hashes the bytes, and the wallets signed what they were given.

**Fix.** Both wallets sign the plain spelling, which is trimmed and in NFC. If a name has other spellings, they first look those up in the book and the ledger, and go on under one that is in use. Normalizing alone would pay again what the last release paid in NFD. Refusing NFD would refuse a Mac's file names, and would not find such a payment from NFC either.

**Cost.** An ID with an accent or padding needs a lookup for each spelling, and a final account, before it is signed. A cancel that is given another spelling than the plain one voids both, for two fees. A payment that the last release signed under another spelling can't be seen from another device while it is on its way, which is open. This page first said that upgrading all devices together was enough. A tester then found six more ways in, such as [a resume](resume-pays-old-spelling-again.md).

**Test.** `TestEverySpellingOfAnIDIsOneOrder`, and the stories of `model/spelling.ts` in `TestTheBookOfOrders`.
