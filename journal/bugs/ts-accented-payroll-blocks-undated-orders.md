# A payroll in NFD blocked TypeScript’s undated orders

**Found by** a tester, a model, on real processes, in the first version of [one identity](../one-identity-for-an-order.md).

**How it showed.** A day later, they needed an archive.

**Cause.** The register was not told of the stop of the given name.

**Fix.** A payroll keeps the form of its accents, so no stop is sent.

**Cost.** It remains for a name with padding, if the key has paid no undated order before.

**Test.** `TestAPayrollKeepsTheFormOfItsAccents`. It covers Go, and only the tester's script covers TypeScript.
