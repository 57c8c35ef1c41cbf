# Resumed rows were called cancelled, after a cancel by the last release

**Found by** a tester, a model, on real processes.

**How it showed.** The name was in NFD or padded. One device resumed the payroll, another called its row cancelled, and the row then paid.

**Cause.** [The check](resumed-rows-are-called-cancelled.md) looked for a cancel only among the plain name's rounds.

**Fix.** The resumed run leaves [a note](resumed-row-is-called-cancelled.md), which both wallets read.

**Cost.** One wait for finality.

**Test.** `TestASkipSeesThatTheLastReleasesCancelWasUndone` and `seesThatItsCancelWasUndone`, which failed first.
