# A resume paid an accented order that another device had paid

**Found by** a tester, a model, who attacked the fix on real processes.

**How it showed.** The last release had signed an ID in NFD, and its post was lost. An upgraded laptop paid it in NFC, and `pending --wait` sent the first payment too.

**Cause.** [Signing the plain spelling](accented-name-pays-twice.md) gave what the last release left open a second key in the ledger. Only a repeat looked that up.

**Fix.** A resume looks the plain spelling up first, and cancels its own if the other has ended. A refresh forgets such an order once it has lapsed.

**Cost.** A fee for that cancel.

**Test.** `TestWhatTheLastReleaseLeftOpenUnderAnotherSpelling`, and a story of `model/spelling.ts`.
