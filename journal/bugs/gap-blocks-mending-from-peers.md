# Damage just after an archive's gap was never mended from its peers

**Found by** a tester, a model that had not written the code, on real processes.

**Cause.** Mending asked for the damaged section from its start, which lay in the gap. The peers' source took that for a request to fill the gap, and had nothing.

**Fix.** Mending asks only after heights that lead into blocks which the archive holds.

**Test.** `TestMendsDamageJustAfterAGap`.
