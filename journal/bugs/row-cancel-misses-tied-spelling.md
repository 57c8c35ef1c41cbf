# A row pays after its cancel exits 0, if its payroll was sealed in NFD and then in NFC within one second

**Found by.** A tester, which was a model, on real processes.

**How it showed.** Its script, `payers/row-cancel-misses-tied-spelling`, went with the wallet that it drove, and is in release `3a79a525`.

**Cause.** Two seals of one second each won, for different devices.

**Fix.** A payroll has [one series](../one-name-for-a-payroll.md).

**Cost.** That page has it.

**Test.** The tester's script, which now allows for there being one seal. The case can't arise with one series.
