# A row's cancel rested on a stop that was undone

**Found by.** A tester, a model, on real processes.

**How it showed.** A laptop cancelled a payroll and resumed it. The office then cancelled one row, was told CANCELLED, and the row paid.

**Cause.** The cancel worked only on the round that its book knew, and found that stopped.

**Fix.** A row is cancelled only by a void that entered beyond the anchor's checkpoint of the call's start, or by the end of an attempt that a proof from that checkpoint on showed open. Otherwise the cancel follows the row to its open attempt, and voids that.

**Cost.** A row's cancel needs the anchor, and a repeat costs a fee.

**Test.** `TestARowsCancelBindsEveryDevice`.
