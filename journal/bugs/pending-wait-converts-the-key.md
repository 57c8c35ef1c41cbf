# `pending --wait` converted a key

**Found by** a tester, a model, on real processes.

**How it showed.** An earlier wallet's cancel was cut short. `pending --wait` converted the key to finish it, and locked that wallet out.

**Cause.** Every cancel was an order's void, which needs a converted key.

**Fix.** A resume finishes such a cancel by a void with the payment's nonce, and sends nothing for orders while the key still pays by nonce.

**Cost.** Like all of that wallet's cancels, this one is known only to its book.

**Test.** `TestAResumeFinishesOrdersByNonce`.
