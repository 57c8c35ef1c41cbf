# A missed reset made the live page wider than its window

**Found by.** `TestThePageThroughAReset`, once, on a busy machine.

**How it showed.** Its check that a deep reset fits 1,280 pixels failed.

**Cause.** The table of resets could neither wrap nor scroll in a window of over 860 pixels. A node that saw only part of a reset writes "before" and "at least" in its row, which made the page 1,333 wide. The failed run did not log its row, so that this was its cause is an inference. A wrong guess was that the check raced the change of viewport: 60 changes all fitted.

**Fix.** The time wraps, and the table scrolls within its card at any width.

**Cost.** None.

**Test.** `TestAMissedResetStaysInItsCard`, which failed first at 1,280 and 900.
