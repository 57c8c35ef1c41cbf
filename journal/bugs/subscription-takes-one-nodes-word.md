# One node could hide a deposit from `Subscribe`

**Found by** a model that read the journal.

**How it showed.** In the new test, the first of two nodes left out a deposit of 5,000, and the cursor passed it.

**Cause.** `Subscribe` read one node. The manual only warned of that.

**Fix.** It joins a second node's list, and ends each page where the shorter does. With no second list it reads the batches.

**Cost.** With two or more nodes listed, the watchlist goes to two, and each page takes a second call. A lone node's span is downloaded whole, and needs the anchor.

**Test.** `TestOneNodeCannotHideADepositFromASubscription`.

**What is left.** A page of `History` or `Deposits` is still one node's word. A dishonest node can slow a subscription with short pages.
