# The load could not run the brief's drill with transactions

**Found by** a reviewer, a model, on 150 machines.

**How it showed.** While proofs were held, the first client filled its 16 GiB with 18,000 waiting workers, and never posted the registrations. On starved cores it lost sight of the chain. Two other clients fell 6 s behind their schedule at the reset.

**Causes.**

- Ten jobs began each second, and none ends before it is final.
- After the reset the workers all asked for proofs at once, and each proof has a header for every later batch of its carry. A carry of 1,264 blocks made a record of 94 MB.
- To count the rivals that raced, the load searched a list of a tenth of all resends once for each rolled-back payment, and held its lock meanwhile. That is read from the code, and was not profiled.

**Fix.** No job begins while 600 are open. Workers fetch four proofs at a time, and none once the record holds 65,536 headers of carries. The rivals are a set.

**Tests.** `TestJobsDoNotPileUpWhileNothingIsFinal` covers the first. A drill of 1,264 blocks on starved cores then ran to its end, with all 1,386 jobs ended. The other two have no test but the runs in [the brief's case among 150](../the-briefs-case.md).
