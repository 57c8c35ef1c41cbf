# A repeated cancel said "cancelled" of a row that then paid

**Found by** a tester, a model, with two books on a devnet.

**How it showed.** A payroll's cancel was killed, and its stop entered. Another device ran the payroll with `--cancelled pay`, and its rows were delayed. The repeated cancel exited 0, and the rows paid.

**Cause.** The cancel ended on its own earlier stop unless the ledger showed the next round. No proof shows rows that are still on their way.

**Fix.** The repeat stops the next round too, and the book notes that it has. Any anchored stop can be undone, so only one that becomes final during the call covers every earlier run. To insist on that would keep short calls from ever finishing. So a cancel whose second stop also entered between tries ends there, and says as of when it holds.

**Cost.** One more fee for a cancel that is cut short. A caller whose tries were cut short twice must read the warning, since the command exits 0.

**Test.** Two stories in `TestOneStopEndsAPayroll`. `TestShortCommandsGetThrough` is unchanged.
