# The cancel of an ID in NFD waited while its payment won

**Found by** a tester, a model, on real processes, in the first version of [one identity](../one-identity-for-an-order.md).

**How it showed.** With finality late, a payment that came 20 s after the cancel paid.

**Cause.** The plain spelling was voided only once the other void was final.

**Fix.** The voids leave together, in both wallets.

**Cost.** A wasted fee if the former spelling has paid.

**Test.** `TestTheVoidsOfAllSpellingsLeaveTogether`.
