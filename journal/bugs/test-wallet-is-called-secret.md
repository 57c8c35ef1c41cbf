# A test wallet was called secret, and took real money

**Found by** a tester, a model, on the real programs.

**How it showed.** `wallet new --test-wallet 0` said that nobody else could spend it. On a launched chain a stranger took its deposit.

**Cause.** One sentence served all keys, and test keys are the same on every chain.

**Fix.** The commands say that anyone can spend it. `deposit`, `pay`, `withdraw` and `request` refuse the first 1,024 test addresses unless the genesis file is a test chain's, or a rehearsal adds `--as-read`. `launch assemble` warns of them. Refusing to sign with such a key would have stopped only its owner.

**Cost.** Those commands derive 1,024 addresses on a launched chain.

**Tests.** `TestATestWalletIsCalledPublicAndGetsNoRealMoney`.
