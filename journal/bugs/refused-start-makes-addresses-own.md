# A refused start made the exchange ignore some customers' deposits

**Found by.** A tester, which was a model, on real processes.

**How it showed.** After one start with a wrong file, deposits from its addresses were never credited.

**Cause.** They were remembered as the exchange's own before the file was refused.

**Fix.** The file is checked first.

**Cost.** None.

**Test.** `TestARefusedStartMakesNoAddressTheExchangesOwn`, which failed first.
