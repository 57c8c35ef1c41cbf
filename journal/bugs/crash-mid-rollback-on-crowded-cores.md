# `crash-mid-rollback` failed on crowded cores

**Found by** a model, once, with seed 691072200869197. That run left no logs.

**How it showed.** We ran that seed eight times, with all 11 nodes, the anchor and the load on two shared cores. Seven passed. In the other, two blocks did not come within 10 s of the last restart, and the report called 95,626 payments lost.

**Cause, from the logs.** The nodes had opened their files within 2 s, and called themselves caught up 5 to 6 s later. Each had 95,626 orphaned payments to go through again, on a sixth of a core at most, and the load fell 9 s behind its own schedule. Then three rounds failed, two of them with their proposal seen. There was no renewal. We infer a want of CPU, which promise 5 excludes.

No receipt was revoked, and the model found all 178,812 payments on the chain. The carry had committed a second after the deadline. The load then gives 1,000 of its receipts 30 s to agree, and counts the whole carry as lost if one does not. The crash loops and the slow start used up those 30 s.

**Four more runs.** Both on two cores passed, and one of two on a single core. In the other, the fork block was anchored 1.4 s after the reset, but the load, which was 28 s behind its schedule, saw no block for 28 s. The crash loops filled 17 of those. No receipt was revoked. The chain was paying its backlog off, with 913 payments left, when the failed step cut the run short.

**Not changed.** We can't tell whether the first failure had the same cause.
