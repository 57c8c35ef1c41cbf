# The repeat of an exactly funded payroll was refused as short

**Found by.** A tester, a model, on real processes.

**How it showed.** A run was cut short while its seal was committed and not final. The repeat wanted one more fee.

**Cause.** The plan counted seals by the anchored table, and money by the committed ledger.

**Fix.** If the key has unanchored payments, the plan asks whether its seal or stop is among them.

**Cost.** Up to three small calls in that case.

**Test.** `TestWhatASealCosts`.
