# After `wallet pay | grep -q`, the next equal payment was never made

**Found by** a tester, a model, who attacked the fix on real processes.

**How it showed.** 5 of 60 equal payments were reported and not made.

**Cause.** The reader left early, and SIGPIPE ended the command before it had [noted that its outcome was told](repeat-after-crash-pays-twice.md).

**Fix.** The command ignores that signal.

**Cost.** None.

**Test.** "a reader that leaves early makes no repeat of the next payment" in `TestAWalletDoesOnlyWhatItIsAsked`.
