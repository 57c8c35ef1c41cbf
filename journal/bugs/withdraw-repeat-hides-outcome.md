# While claims were paused, a repeated withdrawal hid its outcome

**Found by** a tester, a model, on real processes.

**How it showed.** A final withdrawal was repeated with no book, after `max_outflow` became 0. The command said that it had sent nothing.

**Cause.** Both wallets knew a repeat only by their books.

**Fix.** If the escrow pays no claims, they look the order up in the ledger, and refuse only one that it lacks.

**Cost.** One lookup before that refusal.

**Test.** `TestANewWalletTakesADepositAndWithdraws` and `TestMoneyComesInAndGoesOut`.
