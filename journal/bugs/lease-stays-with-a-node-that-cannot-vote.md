# The lease stayed with a node that could not vote

**Found by** a tester, a model, in two ways.

**How it showed.** A standby with no links took over at a restart, and kept the lease from the sound first node. And a standby never replaced a node that was cut off if the quorum needed their key.

**Cause.** A holder was well until bad news came, and none comes to a node that hears nobody. A standby was fit only on a quorum's words, which needed the very key that it waited for.

**Fix.** [Health](../health-as-one-value.md): a holder needs evidence of a quorum, and a standby counts the key that it would take.

**Cost.** None in plain use. Leases that keep changing hands move ever more slowly.

**Test.** `TestANodeThatNeverHadLinksGivesTheLeaseBack`, `TestAStandbyReplacesAHolderThatCannotWork` and `TestTheLeaseGoesToTheSideOfASplitThatItGivesAQuorum`.
