# A silent archive hid a payment by hand

**Found by.** A tester, a model, on real processes.

**How it showed.** The one node that still had an invoice's payment was down, and a payroll paid it again.

**Cause.** [The comparison](second-device-repays-an-invoice.md) went on as soon as any node had answered.

**Fix.** If no node lists all of the key's payments and one is silent, a payroll with rows to pay is refused.

**Cost.** On a key that several books use, a dead node among pruned ones must be left out of the list.

**Test.** `TestAPayrollIsComparedWithWhatOtherDevicesHavePaid`, and `TestAPayrollPaysOneSheet` in TypeScript.
