# Resends held up new payments

**Found by** a tester, a model, in the brief's reset among 150 machines.

**How it showed.** While clients resent rolled-back payments, nodes refused 31,000 posts as `overloaded`, and new payments' p99 was 2.7 s. At one node, 16,000 resends kept new payments waiting for 2 s.

**Cause.** A resend's receipt was looked up on the workers for posts, of which a node of two cores has one. The search read a page of every run of the index, from files that had been written past the page cache. It also held history's lock meanwhile, so the next block's announcement waited for the disk, and every post for that announcement.

**Fix.** The door first asks which payments of a post may be in a batch, which reads nothing. The others enter the pool at once, and those wait for workers of their own. Each run has a filter, and a receipt is read with no lock held. See [finding a receipt in two reads](../receipts-in-two-reads.md).

**Cost.** The filters take 5 to 8 bytes of memory and of disk for each kept entry, up to 128 MiB, and about 0.1 µs a payment to make. The first start after an upgrade reads the index once to make them.

**Tests.** `TestANewPaymentIsTakenWhileAResendIsLookedUp`, `TestAPostsNewPaymentsAreInThePoolBeforeItsResendsAreLookedUp`, `TestABacklogOfResendsRefusesOnlyResends`, `TestAReceiptTakesTwoReadsWhateverCameAfterIt` and `TestABlockIsAnnouncedWhileAReceiptIsRead`.
