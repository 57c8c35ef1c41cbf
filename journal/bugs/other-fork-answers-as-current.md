# A node on another fork than its peers answered as if it were current

**Found by** a tester, a model, on real processes.

**How it showed.** One node had its peers but not the anchor. Either it had missed a reset, with the relay off, or it alone had read one that a restore then lost. While the chain went 50 blocks on, it gave old balances with 200, took payments that reached no block, and passed `/readyz`.

**Cause.** Each test for being behind counted only the peers on the node's own fork. It heard the others, so it was not cut off either.

**Fix.** Peers on any fork count. A reset takes heights back, so they can't be compared as they are. A status now has the height of its fork block, and a higher fork's blocks count from there. A lower fork's count from the highest that the node's own head has been.

**What lost,** on paper. *Calling any other fork "behind" after 4.5 s.* If the late peers are stuck, the one node that is on the right fork would leave its balancer, and the stale ones would stay.

**Tests.** `TestReadinessEndsWhenAHigherForkGoesOn`, `TestReadinessEndsWhenALowerForkGoesOn`, `TestANodeThatMissesAResetStopsAnswering`.
