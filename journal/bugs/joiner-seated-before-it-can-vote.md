# A running joiner got its seat before it could vote

**Found by** a reviewer and a tester, both models. `scenarios/anchor-outage.toml` had met it earlier, and was eased by lowering the joiner's stake.

**How it showed.** The anchor died just after a fifth validator had registered, and before it had logged that key's start. The chain seated the joiner. One restart among the other four then halted it.

**Cause.** A registration needed only a bare live quorum in the set that it brings.

**Fix.** Until it is due, proposers hold back a registration that would seat an unstarted key whose node is running. Going only by links would have left a race, since a proposer can read the registration before the joiner has dialled it. So an unstarted key also gets 5 to 10 s in which to be heard. The scenario has its stake of 100 back.

**Cost.** An absent joiner's registration, and those behind it, enter 5 to 10 s later. A joiner that links and never asks for its start holds them until its last half epoch, as an absent one with a large stake always could.

**Tests.** `TestARunningJoinerGetsNoSeatBeforeItsStartIsLogged` failed before. `TestAnUnstartedJoinerWaitsUnlessItStaysAway` has the rule's edges.
