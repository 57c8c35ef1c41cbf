# A first start put off a renewal, and the 10 s were missed

**Found by** a model, in a sweep of 3,000 seeds.

**How it showed.** With the relay off and nodes 4 s behind the anchor, the quorum needed both a joiner and a rebooted validator. The fork block took 9.5 s, and nothing could follow it.

**Cause.** The lag was paid three times: for the anchor's fresh word, for the joiner's first start, and for the renewal. Nobody asked for that before the fork block, which needed the joiner.

**Fix.** If the sound validators are no quorum, nodes ask without waiting for the fork block. With a lag of 3.5 s, a block now follows one after 8.9 s.

**Left.** A rebooted node still [pays its lag twice](lag-is-paid-twice.md), since only a fork that opens after the anchor's answer frees it. A tester, a model, once saw a first block 20.8 s after a deadline, with every node 4 s behind, one liar, and two waves of reboots in the first 10 s. That was [another bug](lagged-requests-for-a-fork-lapse.md).

**The simulator.** In about one seed of 3,000 a liar kept a node recovering to the end. Switching the liars off then brought a rightful renewal, in the middle of the check of normal waits. That check now first gives one such renewal 10 s to end, and only if a node was recovering.

**Test.** `TestAFirstStartDoesNotPutOffARenewal`.
