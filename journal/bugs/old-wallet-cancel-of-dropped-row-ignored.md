# An older wallet's cancel of a dropped row was ignored

**Found by.** A tester, a model, on real processes.

**How it showed.** The wallet of `10d83d2` cancelled a dropped row after the new one had read its book. The new one then paid the row.

**Cause.** The merge kept any closed entry of the new book, but a dropped row is tried again.

**Fix.** The older book's `cancelled` replaces a row's `dropped`.

**Cost.** None.

**Test.** `TestAReleasedWalletsLaterCancelOfADroppedRowIsKept`.
