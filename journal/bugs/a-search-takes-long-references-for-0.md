# A search by reference took every long reference for 0

**Found by** a tester, a model.

**How it showed.** A search for 0 listed a shop's checkouts, and their own references were refused.

**Cause.** The search compared the entry's short field.

**Fix.** The node and the client compare `tx.ReferenceOf`. The flag and the parameter take 64 hex digits, and `Query` has `WholeReference`.

**Cost.** A node of the release before still lists long references for 0. The client refuses such a page.

**Test.** `TestEveryTransferIsListedOnceAsAPaymentThatHasPaid`.
