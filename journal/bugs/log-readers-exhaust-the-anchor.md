# Slow readers of the log exhaust a member

**Found by** a tester, a model, on real processes.

**How it shows.** About 750 readers that were slow to take one page took the leader past 2 GiB.

**Cause.** The limit counted requests, and each held a whole encoded page.

**Fix.** Pages, terms and lists of movements over 32 KiB are charged to a quota of 256 MiB before they are encoded. A source with less takes from the one with most. Small answers, such as nodes' usual polls, are not charged.

**Cost.** Past about 60 full pages at once, the heaviest source is refused.

**Test.** `TestSlowReadersHoldOnlySoMuchMemory`.
