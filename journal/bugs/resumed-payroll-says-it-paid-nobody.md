# A resumed payroll said that it paid nobody

**Found by.** A tester, a model, on real processes.

**How it showed.** A run that sent and paid both rows counted them as paid earlier, and suggested a new name.

**Cause.** A row counted as paid now only if this run had signed it.

**Fix.** It also counts if the node had no outcome for it when this run posted it.

**Cost.** None.

**Test.** `TestAResumedPayrollSaysWhichRowsItPaid`.
