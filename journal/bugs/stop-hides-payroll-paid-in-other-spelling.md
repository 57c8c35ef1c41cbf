# A stop under the plain name hid rows that had paid under another

**Found by** a tester, a model, who attacked the fix on real processes.

**How it showed.** A payroll had paid in NFD, and was cancelled in NFC. `--cancelled pay` paid its row again.

**Cause.** The wallets took the first spelling with any record.

**Fix.** A spelling with a payment goes first.

**Cost.** None.

**Test.** `TestWhatTheLastReleaseLeftOpenUnderAnotherSpelling`.
