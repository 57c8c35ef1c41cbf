# An outcome that could not be printed counted as told

**Found by** a tester, a model, on real processes.

**How it showed.** The reader of `wallet pay` died. The command paid and exited 1, and its repeat paid again.

**Cause.** [Ignoring SIGPIPE](piped-outcome-swallows-next-payment.md) let the command remove its marker with nothing written. The test of that fix wrongly demanded this, since its reader read nothing.

**Fix.** The marker stays unless the status was written.

**Cost.** None.

**Test.** "a command that could print no outcome is repeated" in `TestAWalletDoesOnlyWhatItIsAsked`. The reader of the earlier test now leaves after one byte.
