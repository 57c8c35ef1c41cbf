# Records that cost no fee

## The problem

[A seal runs out](seals-that-run-out.md), and each renewal cost [a fee that no preview could count](bugs/reseals-exceed-the-preview.md). And [the stop of a payroll that never began](bugs/pruned-stop-of-an-unsealed-namesake.md) left no record of whose it was.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Count some renewals in the preview | Their number hangs on pauses and on others' traffic, so it has no bound. Payrolls that have just enough would be refused. |
| Renew only between runs | A waived book could again miss rows on their way. |
| A waived book waits 20 minutes after its waiver | It holds up ordinary work. |
| A rule that makes seals free | It needs a new version of the protocol, and a new case wherever fees are added up. |
| Leave the record by an overdraft | Built. A failed order already leaves a record and pays no fee, and nodes already ration those. |

A round's first seal stays a void. Voids go first in a backlog, and others' overdrafts can't delay them.

## A wrong guess

A label was first to have its stop's since. But nothing in a stopped series can enter from before the stop, so it is signed from the second after. That second also keeps a failed row from passing for a label. For a like reason, only voids count as another payroll's seals.
