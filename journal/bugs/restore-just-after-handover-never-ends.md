# A restore just after a hand-over never ends

**Found by** a tester, a model, on real processes.

**How it shows.** The backup knew none of today's validators, and no proof had followed the new key. The roll call waited for good.

**Cause.** Only the newest proof names today's set, and one that a retired key signed counts for nothing.

**Fix.** The node adds the entries from that proof up to the hand-over. The new key signed the last of them, and so covers the proof by their hashes.

**Cost.** It needs upgraded nodes, and at most 2,048 entries between the two.

**Test.** `TestARestoreJustAfterAHandoverFindsTodaysSet`.
