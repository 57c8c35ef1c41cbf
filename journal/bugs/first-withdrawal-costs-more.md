# A first withdrawal was dropped for want of the opening fee

**Found by** a tester, a model, on real processes.

**How it showed.** With an opening fee of 50, a withdrawal of 999 from 1,000 was dropped, and its ID used up.

**Cause.** It opens an exit, and no wallet counted that. At first only the manual was changed.

**Fix.** Both wallets refuse it before they sign, and name the fee. The fee stays, since free exits would let anyone fill the ledger. The check, and that of a closed escrow, now also covers an order that has lapsed.

**Cost.** A withdrawal reads the rules first.

**Test.** `TestAFirstWithdrawalThatLacksTheOpeningFeeKeepsItsID`, `TestMoneyComesInAndGoesOut`.

A tester then found that the check left out the fee of a conversion or a forward. It counts those now, which only that tester's script shows.
