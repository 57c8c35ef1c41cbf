# `pending` called a sheet paid that had lost its name

**Found by** a tester, a model.

**How it showed.** Another device paid fewer rows under the same name, and `pending` said `PAID` of the whole sheet.

**Cause.** A payroll's note had no terms, so only its name was looked up.

**Fix.** The note keeps the terms. `show`, `pending` and `cancel` compare them in one function. An older note's rows are compared with those that have paid.

**Cost.** None.

**Test.** `TestAPayrollPaysOnlyWhatIsMeant`, in "a sheet that lost its name to other rows is not called paid".
