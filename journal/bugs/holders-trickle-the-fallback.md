# Holders that got their stake back trickled the fallback

**Found by** a tester, a model.

**How it showed.** 36 validators that held 128,000 revoked payments re-included them a few thousand at a time, and a new payment waited 71 s.

**Cause.** A holder's bodies start at 1,000 payments, and grow only with its own turns. Orphans were named, which needs no body, only if they filled a whole batch or were still being read.

**Fix.** A proposer also names them whenever they are more than its own body may hold.

**Cost.** None. A chain that is still on protocol 5 can't name orphans, and is as slow as before.

**Test.** `TestHoldersThatGetTheirStakeBackDoNotTrickleTheFallback` took nine blocks before, and allows three.
