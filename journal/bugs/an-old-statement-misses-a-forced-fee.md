# An earlier wallet's statement missed the fee of a forced withdrawal

**Found by** a tester, a model.

**How it showed.** After a forced withdrawal, the wallet of `3a79a525` printed every earlier balance too low by its fee.

**Cause.** That wallet reads the entry as the escrow's opening, which pays none. The node refused its pages only for postings, and a forced withdrawal has none.

**Fix.** A page without `version=3` is refused if it lists a paid forced withdrawal from the account. No index lists those whose fee an account has collected, so a fee account's page is refused once the escrow has moved at all.

**Cost.** That wallet must be upgraded for such a statement.

**Test.** `TestForcedWithdrawalsAmidASendersNoncesKeepItsBooksWhole`.
