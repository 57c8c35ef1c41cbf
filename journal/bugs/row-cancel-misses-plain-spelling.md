# A row was called cancelled, and paid under the plain name

**Found by** a tester, a model, on real processes.

**How it showed.** A book of the last release had a payroll in NFD. Its cancel of a row exited 0, though another device had paid that row, or then did.

**Cause.** The cancel looked at the spelling of the row's key, which is always plain.

**Fix.** It first voids the row under [the name that the payroll goes on under](../one-identity-for-an-order.md), and the book's own row last.

**Cost.** Two fees for such a row.

**Test.** `TestACancelEndsEverySpelling`.
