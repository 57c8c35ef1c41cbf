# A restart of the validators revived a cancelled payment

**Found by** a tester, a model.

**How it showed.** A payment waited at a follower, and its void at the validators. They all restarted, the follower sent the payment up again, and it paid.

**Cause.** No void went down the tree.

**Fix.** A pool remembers the followers that passed a payment up, and sends each its void as a post. That follower keeps and repeats the void, and passes it further down. A follower of the release before keeps it too.

**Cost.** One more copy of a void for each such follower.

**Tests.** `TestACancelOutlivesARestartOfAllValidators` failed before.
