# A seal lasts as long as a payment

## The problem

[A seal](sealed-payrolls.md) stood for ever, but the ledger forgets its record within a day. A book that had waived the past could not see which round another book was paying in, and [both paid](bugs/waived-book-misses-rows-on-their-way.md).

## The options

Only the last was built.

| Option | Why not |
|---|---|
| A waived book refuses undated payrolls | Paying those is what a waiver is for. |
| A waived book stops 16 rounds first | It costs 16 fees for each new payroll, and other books read those stops as cancels. |
| Seal again only once the table has forgotten the seal | It is cheaper, but the table may forget the seal a moment after the rows are signed. |
| Take an old seal for another sheet's | It costs two fees and two waits, which must both fit into a short table. |
| Sign rows from the seal's second, and seal the same round again when that is too old | Built. The ledger's own floor then refuses a row as soon as its seal is forgotten. |

It also makes all books sign the same payment for a row.

## A wrong guess

A waived book first refused only a seal beyond its free round. But its own seal of round 0 made the other book's seal of round 1 look like the next in line, and a test of both orders of arrival failed. The order of the two seals decides, so a true successor is now signed from the second after.

## Limits

A waived book looks for seals in 4,096 rounds. TypeScript does not stop a revived round, but refuses the payroll. `internal/lab/payrollmodel` has no waivers.
