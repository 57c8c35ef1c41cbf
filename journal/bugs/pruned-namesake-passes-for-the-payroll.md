# Another payroll's pruned records passed for a new one's

**Found by.** The fixer that built seals, a model.

**How it showed.** A new payroll whose series shared its 20 bits with an earlier one's was refused as changed or cancelled.

**Cause.** Only a payment shows whose a record is, and the nodes had pruned it.

**Fix.** A seal's key now shows that it is a seal. A record is another payroll's if only that one had sealed the series. A cancel in such a series also stops the next round. Taking any unknown void for a seal was not built: the last release's cancel of one row would have passed for one, and hidden a changed sheet.

**Cost.** None in the usual case. A namesake that never sealed stays a limit, since its stop's record is the same as that of the payroll's own early cancel.

**Test.** `TestAPrunedNamesakeDoesNotPassForThePayroll`, and TypeScript's `TestAPayrollAfterOthers`.
