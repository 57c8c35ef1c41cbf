# A payroll in a read-only folder sent nothing, yet blocked other orders

**Found by.** A tester, a model that had not written the code, on real processes.

**How it showed.** Its rows were listed as sent, and the next order was refused for an unfinished payroll.

**Cause.** The rows were signed before the outcomes file was first written.

**Fix.** The command makes sure that the folder takes a file before it records anything.

**Cost.** None.

**Test.** `TestAPayrollWhoseOutcomesCannotBeWrittenHoldsUpNothing`.
