# The exchange credited an added address's old payments once a node was replaced

**Found by** a tester, a model, on real processes.

**How it showed.** An old payment of 5,000 was passed over when its address was added, as the manual said. A later start with another node credited it.

**Cause.** A node with no cursor was read from its start, with the longer list.

**Fix.** The exchange goes back for an added address at once, so a change of nodes changes nothing: see `added-address-misses-earlier-deposit.md`.

**Cost.** A book of the release before does not know what it passed over. Its operator must add any payment that was settled by hand to `credited`.

**Test.** `TestAnAddedAddressIsCreditedWithWhatItWasPaidBefore`, whose last start has another node.
