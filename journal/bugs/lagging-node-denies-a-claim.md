# A node that was behind denied a closed chain's account

**Found by** a tester, a model, on the real programs.

**How it showed.** The only node that came back had stopped before the account opened, and `wallet claim` said that there was no money.

**Cause.** Both libraries counted `no_proof` at any height.

**Fix.** A denial counts only if it covers the closing's block. A node that knows of the closing answers `not_ready` unless it has that ledger. A file of proofs that lacks an account is no longer taken for whole.

**Cost.** With only such a node, a claim waits for its timeout.

**Tests.** `TestOnlyANodeWithTheLastLedgerDeniesAClaim` and `TestAClosedChainPaysEachAccountOnce`.
