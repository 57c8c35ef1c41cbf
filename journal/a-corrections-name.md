# A correction's name

Four bugs had one cause: `Rest` chose the name that it paid under by what the ledger had. It passed over cancelled names, so no cancel could stop a correction that was being retried. It stopped at the first name that fitted, so it missed later ones.

## The rules

A payroll's *line* is `NAME`, `NAME/rest`, `NAME/rest/rest` and so on.

1. A correction of `X` needs `X` to have begun, ends it, and pays only as `X/rest`. With no row left, it cancels that name.
2. A cancel ends every name that has begun, and the first that has not.

Two corrections of `X` then race for one name, and the ledger lets one win. After a cancel the line ends in a name that never began, so rule 1 lets nothing follow.

`internal/lab/txmodel` checks that no row pays after a command that excluded it has succeeded. It breaks that promise if a cancel ends one name, if a correction passes over cancelled names, if it follows a name that never began, or if it leaves its name open.

## What was rejected

- **A marker on `Rest`'s own cancels.** It stops the retried correction, but a stale retry would still correct a newer sheet.
- **Keeping `--name NAME` for a second correction.** That is the guess itself: a retry of the sheet that lost looks just like a new sheet. The error now gives the name to use.
- **Doubts before the cancel.** While a payroll runs, its committed steps look like repeats of the rows that seem to be left, so the most urgent correction would be refused.

## What is left

A repeat of a correction that has paid reports that outcome, though another device may have a later correction on its way. It could stop that only by barring all later ones. It fails once the later one has paid a row, and at once on the device that sent it.
