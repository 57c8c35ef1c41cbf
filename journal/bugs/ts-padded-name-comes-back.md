# TypeScript: an upgraded store signs a payroll under its old padded name, so another upgraded page pays it again

**Found by.** A tester, which was a model, on real processes.

**How it showed.** Its script, `payers/ts-padded-name-comes-back`, went with the wallet that it drove, and is in release `3a79a525`.

**Cause.** The wallet went on under a booked name that no other device looks up.

**Fix.** A payroll has [one series](../one-name-for-a-payroll.md).

**Cost.** That page has it.

**Test.** `TestAPayrollThatTheLastReleaseLeftOpenGoesOnUnderItsPlainName`, which failed first.
