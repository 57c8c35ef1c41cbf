# The advised repeat paid twice when it was pasted into a shell

**Found by** a tester, a model, on real processes.

**How it showed.** After a timeout the command advised `--id "refund $25"`, which a shell made `refund 5`. `pay.mjs` did not quote at all.

**Cause.** Go's `%q` is no shell's quoting.

**Fix.** Advice quotes IDs and names for a POSIX shell, and keeps one that starts with a hyphen from passing for a flag.

**Cost.** None.

**Test.** "advice can be pasted into a shell" in `TestAWalletDoesOnlyWhatItIsAsked`.
