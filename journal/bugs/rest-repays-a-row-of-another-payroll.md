# A correction paid a row that another payroll had paid

**Found by** a tester, a model.

**How it showed.** Bob's forgotten wage was paid by a small payroll, and again by `wallet rest`. The command also advised `--besides`, which it lacked.

**Cause.** `rest` had flags of its own, and always answered the doubt about repeats for its user.

**Fix.** Both commands share their flags and doubts. A correction leaves out only its own line's payments. `--besides` now settles a row by itself, where it needed `--repeated pay` too.

**Cost.** A monthly script's correction needs `--repeated pay`. The doubt comes after the cancel, since only then are the rows known, and a repeat with the flag goes on.

**Test.** `TestAPayrollPaysOnlyWhatIsMeant`, in "a correction has a payroll's doubts".
