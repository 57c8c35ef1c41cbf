# Voters refused a change of rules during the fallback

**Found by** a tester, a model.

**How it showed.** A change fell due in mid-fallback. Over 20 rounds failed, until the voters gave way, and they then guarded nothing.

**Cause.** Only batches of movements were exempt from the comparison with owed payments.

**Fix.** Every batch that the anchor's log calls for is exempt.

**Cost.** None.

**Tests.** `TestAChangeOfRulesPassesOwedPayments`.
