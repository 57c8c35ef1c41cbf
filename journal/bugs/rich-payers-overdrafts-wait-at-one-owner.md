# A rich payer's overdrawn orders all waited at one owner

**Found by** a model that reviewed the journal.

**How it showed.** Twenty such orders took one route. It was shown on the pool alone.

**Cause.** Only orders that the balance covers 4,096 times were scattered. Those earn room for overdrafts at every owner, but the overdrafts could use only one owner's.

**Fix.** An order for more than the whole balance is scattered too, if that balance covers 4,096 fees.

**Cost.** If the payer is then partly funded, several owners can count the same money. The extra orders fail as overdrafts, or waste some of their owners' credit. That was not measured.

**Test.** `TestARichPayersOrdersGoToManyOwners` has the case, which was an expected failure.
