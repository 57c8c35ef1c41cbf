# `kestrel check` called a launched chain broken

**Found by** a model that tested the real programs.

**How it showed.** An opening account that was no test wallet paid, and the check said that a promise was broken.

**Cause.** The model took the test wallets for the whole opening ledger.

**Fix.** If such an account pays more than the model gave it, the check compares the root in genesis with that of the test wallets alone. If they are equal, the violation stands. Otherwise the report names those senders' funds as unchecked. Their nonces, orders and signatures are still checked.

**Cost.** One pass over the test wallets, only in that case.

**Test.** `TestAnAccountThatOpenedWithTheChainIsUncheckedAndNotBroken` fails without the fix. The script and its control pass.
