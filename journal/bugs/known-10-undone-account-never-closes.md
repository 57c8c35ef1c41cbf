# An order whose account a reset had undone stayed open again

**Found by** a tester, a model, on real processes.

**How it showed.** Long after its payment had expired, the order was still "being cancelled: it may pay".

**Cause.** The rewrite for orders refused a key with no account before it looked at the order. Its story no longer let the payment expire.

**Fix.** Both wallets let the order lapse once two nodes say that the account is missing, at an anchored block past the expiry.

**Cost.** No void can enter without an account, so the cancel fails and is forgotten. The order can then be paid, once the key is funded and it is asked for again.

**Test.** `TestAnOrderThatIsLeftUnsettled`, and "so is one whose account a reset has undone" in `TestTheBookOfOrders`.
