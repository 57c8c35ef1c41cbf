# A skipped order was called paid, though its book had not been saved

**Found by.** The Go wallet's model test.

**How it showed.** `TestModel` saw an order that was reported `paid` come back as `held`, `recorded` or `cancelled`: in 2 seeds of 700, and once in CI.

**Cause.** The fix for hearsay let a skip close its order at once, on a stranger's saved proof. The call kept that state even when the disk was full, and returned it beside the error.

**Fix.** `adopt` hands back the order as sent. It counts as paid only when it is read from the saved book.

**Cost.** None.

**Test.** `TestModel`, whose disks fill up. It passed 900 seeds afterwards.
