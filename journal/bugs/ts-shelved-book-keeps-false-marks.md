# An old TypeScript book with shelved orders kept its false marks

**Found by** the wallets' author, a model, while converting books. A story on the model's cluster showed it.

**How it showed.** A book of `bc27dc4` with over 100 closed orders had marked another device's payment as compared without seeing it. After the upgrade, it paid that order again.

**Cause.** A store could not list the shelved orders, so the conversion let the old marks speak for their nonces.

**Fix.** The old marks go. A `Store` may have `names`, as the browser's does, and the book then reads its shelved orders once to learn which nonces they show.

**Cost.** With a store that has no `names`, the shelved orders' payments are looked up like another device's, and hold orders if they are pruned or over 1,000. Adding `names` later mends that.

**Test.** The stories "an old book with shelved orders drops its false marks, and knows its own payments" and "it holds its orders while its store can't list them" in `TestTheBookOfOrders`.
