# Two devices paid one row twice under one seal

**Found by.** A tester, a model, on real processes.

**How it showed.** One of two equal rows was cancelled and taken out. The office signed the remaining row as the second twin, and a laptop as the first.

**Cause.** Each book picks the twins that have come furthest in that book, and the seal did not name them.

**Fix.** The seal's hash covers the twins, if they are not the first. Always taking the first twins was built too, but that refused the office's own run as changed.

**Cost.** A device that picks other twins takes the payroll over, for two fees.

**Test.** `TestARowThatHadATwinPaysOnce`.
