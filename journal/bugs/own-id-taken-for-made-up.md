# A payer's own ID was refused as a mistyped one

**Found by** a tester, a model, on real processes.

**How it showed.** `auto-123456789` and `auto-2027010901-rent` were refused, with no way on.

**Cause.** To catch a made-up ID that was cut short, the pattern took any word after the digits, or none.

**Fix.** By shape, a short tail counts only if it is no word. The book knows its own made-up IDs however short they are cut. The refusal says that a date passes it.

**Cost.** With no book, an ID that has lost over half of its tail passes for a new one, as does a rarer, longer rest with no digit before a letter.

**Test.** `TestAPayersOwnIDIsNotTakenForAMadeUpOne`, and the shared cases in `client/testdata/wallet.json`.
