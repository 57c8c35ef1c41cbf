# A dated payroll paid after another device's cancel

**Found by** a tester, a model.

**How it showed.** `cancel wages --placed DATE` said `CANCELLED`, and the payroll paid once the table had forgotten that.

**Cause.** The command took it for a single order, so only the cancel's stamp held the payroll off.

**Fix.** Before a dated payroll begins, both libraries look up the order with its name and date, and stop if that is cancelled. `pending` lists a payroll as `--name NAME`.

**What failed.** The first fix had `cancel` refuse a dated ID that it had never seen. That stopped a documented way to cancel another device's single order, and a cancel that fails lets the order pay. It also left the bug for `--no-record`.

**Cost.** One more call. A payroll whose date is older than the nodes' history now needs an archive, as a single order does, or no date.

**Test.** `TestOneCancelEndsAPayroll`, and TypeScript's `TestTheWalletsStories`.
