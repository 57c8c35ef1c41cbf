# TypeScript said that a sponsored transaction cost nothing

**Found by** a tester, a model.

**How it showed.** `feesOf` gave 0 where Go gave 2.

**Cause.** It read only the payer's posting.

**Fix.** It proves the transaction, and reads the posting of whoever paid, as Go does.

**Cost.** One more call for the transaction of a transfer.

**Test.** The story "a passkey and a sponsor" in `clients/typescript/test/grants_test.go`.
