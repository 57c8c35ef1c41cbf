# The example exchange passed over deposits to addresses that it had been watching

**Found by** a tester, a model, who followed the guide to deposits.

**How it showed.** The exchange was started once without `-addresses`, or with a file that had been cut short. Its cursors moved on. After a restart with the whole file, the deposits of that time were never credited, and nothing warned of it.

**Cause.** A cursor says how far some list has been read, and the book did not know which list.

**Fix.** The exchange saves the addresses beside its book, and refuses to start if any is missing.

**Test.** `TestABookRefusesToWatchFewerAddresses`.
