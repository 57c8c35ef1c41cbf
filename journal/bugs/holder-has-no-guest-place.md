# A leaver that held revoked payments was turned away as a guest

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** While 32 followers filled the guest places, a founder that came back after a reset had no peers, and its payment was never re-included.

**Cause.** The old set was wanted only during the carry.

**Fix.** Until a fork's orphans expire, the set that its reset found at work may link past the limit. Those nodes are not dialled, since most are gone for good, and their stake counts for nothing, since they may be hostile.

**Cost.** Up to one more link for each former validator, for 70 minutes.

**Test.** `TestALeaverKeepsItsPlaceForTheFallback`.
