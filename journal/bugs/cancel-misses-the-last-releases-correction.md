# A cancel missed a correction that the last release had signed

**Found by** a tester, a model, that tried the fix of [a correction's name](../a-corrections-name.md).

**How it showed.** `wages/rest` had been cancelled before it began, and `1d6938b0` had signed `wages/rest/rest`. A cancel of `wages` said that no correction could pay, and that one then paid.

**Cause.** The cancel stopped at a name that never began, which the last release passes over.

**Fix.** If it finds such a name already cancelled, just after one that has begun, it cancels the next too.

**Cost.** The first repeat of a payroll's cancel costs one more cancel.

**What is left.** The last release passes any number of cancelled names, so no cancel binds a wallet that still runs it, or what it signed past two. The guide to migrating says so.

**Test.** `TestTheRestOfACorrectedPayrollPaysOnce`, and TypeScript's `TestTheWalletsStories`.
