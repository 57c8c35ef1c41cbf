# A member whose witness volume is lost won't start

**Found by** a tester, a model, on real processes.

**How it shows.** A member lost the volume that `witness` named. It exited at each start, even with the setting removed.

**Cause.** It opened the old folder to erase its witness there, and demanded a volume of its own for that.

**Fix.** [Members keep no witness](../votes-end-with-the-process.md), and ignore the setting.

**Cost.** None of its own.

**Test.** `TestAMemberNeedsNoWitnessVolume`.
