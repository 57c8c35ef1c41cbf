# `pending --wait` cancelled a payroll that the last release had begun

**Found by** a tester, a model, on real processes, in two ways.

**How it showed.** The name was in NFD or padded. After one row's cancel, or after another device had taken the payroll over, the command stopped it, and the other wages were called cancelled.

**Cause.** It stopped the former name if the plain one had any record, and a void is one. It also went on to the next round, as a cancel does.

**Fix.** It stops that name only after the plain one's seal or stop, and only a round that has rows on their way. Otherwise it sends the rows that have no outcome under the plain name, and fails if there are others.

**Cost.** None.

**Test.** `TestAResumeCancelsNoPayrollInAnotherSpelling`, whose cases all failed first. TypeScript resumes no rows.

**What that missed.** A second tester, a model, ran it beside the payroll. The other process gave the book its stop after this one's look, so this one stopped the next round. It now stops only a round that has the row. The test has that case, which failed first. The script then still failed for 1 payroll of 168. By reading, a stop that was dated the second after the seal passed for one from a wrong clock, and was dated back. It now keeps its date, which only the script tests.
