# A fee that had begun waited for an unrelated change

**Found by** a model that tested the real programs.

**How it showed.** `rules show` said that the fee was 2, while payments paid 20.

**Cause.** A change counted as a mistake whenever the next had the same date. Any later change with a shorter notice gets that date.

**Fix.** Only a change that `IsPassedOver` waits.

**Cost.** None.

**Test.** `TestAChangeWaitsForNoLaterOneThatSetsOtherRules` fails without the fix. The script passes; its control was not run again, and no tester has tried the fix.
