# A stop that had failed passed a withheld row

**Found by** a tester, a model, on real processes.

**How it showed.** A committed row waited for its money after a reset, and the stop that had come after it ended it.

**Cause.** The rule for failed payments came before the rule for stops, and voters checked only payments that were ready.

**Fix and cost.** [Each sender's owed payments keep their sequence](../owed-in-sequence.md).

**Tests.** `TestNothingOfItsPayersPassesAWithheldFirstOrder` failed before.
