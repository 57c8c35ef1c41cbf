# A withdrawal or a grant went to a key that had been replaced

**Found by** a tester, a model, on the real programs.

**How it showed.** With the old key file as the default, `withdraw --cosigner` paid out to the leaked key's address. `grant make --payee` gave the grant to a shop's replaced key.

**Cause.** The commands took an address for a key. The libraries did check a withdrawal, but only on their first proof, which may be from before the handover, and not when it was forced.

**Fix.** The command passes an empty payee on. The libraries compare the signers with the address on every proof. A grant's default is the payee's proven controller. That can change, as a tester showed, so a repeat reports a standing grant that differs only in its keys.

**Cost.** `grant make --payee` makes one more lookup.

**Tests.** `TestAReplacedKeyGetsNothingByDefault` and `TestAWithdrawalGoesToNoKeyThatAStaleProofShows`.
