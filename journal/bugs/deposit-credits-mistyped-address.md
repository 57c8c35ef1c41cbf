# `deposit` credited a mistyped address with no checksum

**Found by** a tester, a model, on real processes.

**How it showed.** About one slip in 16 of an address in small letters was credited, for good.

**Cause.** The parser returned a plain key whether or not there was a checksum, so each command had to remember to look for an account. `deposit`, the fee account and a launch's balances did not. `balance`, `history` and `claim` checked no checksum at all.

**Fix.** `keys.Payee` yields its key only with a checksum, or if something vouches for it: an account, or `--as-read`. Commands that only read take a `keys.Address`. `POST /v1/deposits` still takes small letters, since the anchor has no ledger and released clients send them.

**Cost.** A launch from addresses with no checksums needs `--as-read`. So does a deposit to one, unless the command is told of nodes.

**Test.** `TestAnAddressWithNoChecksumAndNoAccountIsNotPaidUnasked` and `TestAnExportNeedsItsChecksums`.
