# A repeated cancel said "cancelled" of a row that then paid

**Found by** a tester, a model, with two books on a devnet.

**How it showed.** A payroll's cancel was killed, and its stop entered. Another device ran the payroll with `--cancelled pay`, and its rows were delayed. The repeated cancel exited 0, and the rows paid.

**Cause.** The cancel ended on its own earlier stop unless the ledger showed the next round. No proof shows rows that are still on their way.

**Fix.** The repeat stops the next round too, and the book notes that it has. Any anchored stop can be undone, so only one that becomes final during the call covers every earlier run. To insist on that would keep short calls from ever finishing. So a cancel whose second stop also entered between tries closes the rows there, but returns an error that gives the stop's time. At first it only warned and exited 0, which a script would have taken for a whole cancel.

**Cost.** One more fee for a cancel that is cut short. A caller whose tries were cut short twice must cancel once more to get an exit code of 0.

**Test.** Two stories in `TestOneStopEndsAPayroll`. `TestShortCommandsGetThrough` is unchanged.
