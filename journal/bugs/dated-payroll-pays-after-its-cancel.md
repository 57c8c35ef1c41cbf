# A dated payroll paid after another device's cancel

**Found by** a tester, a model.

**How it showed.** `cancel wages --placed DATE` said `CANCELLED`, and the payroll paid once the table had forgotten that.

**Cause.** The command took it for a single order, and a date switched off its guard against IDs that it has never seen. `pending` and its own advice both led there.

**Fix.** The guard holds for dated IDs too, and says where a payroll's name goes. `pending` lists a payroll as `--name NAME`. Having each dated payroll search the table was rejected, since an old date would then need an archive.

**Cost.** Another device's dated order needs `--no-record`. With that flag and no `--name`, the command still cancels only a single order.

**Test.** `TestAPayrollPaysOnlyWhatIsMeant`, in "another device's dated payroll is cancelled as a payroll".
