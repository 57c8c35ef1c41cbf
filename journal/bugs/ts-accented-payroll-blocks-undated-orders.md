# A payroll in NFD blocked TypeScript’s undated orders

**Found by** a tester, a model, on real processes, in the first version of [one identity](../one-identity-for-an-order.md).

**How it showed.** A day later, they needed an archive.

**Cause.** The register was not told of the stop of the given name.

**Fix.** A payroll keeps the form of its accents, so no stop is sent.

That left it for a name with padding. The register is now told of such a stop.

**Cost.** None.

**Test.** `TestAPayrollIsSignedOnlyUnderItsPlainName`, and TypeScript's `TestAPayrollAfterOthers`.
