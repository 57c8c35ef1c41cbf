# A follower could take over 2 s to say that it was cut off

**Found by** the simulator, when protocol 7 changed its draws.

**How it showed.** Both upstreams of a follower heard the chain, but were not heard. They said that they were cut off after 1.70 and 1.83 s, and the follower after 2.11 s.

**Cause.** A node concludes that it is cut off at the end of a step, and its tree learned of that only in the next, up to 150 ms later. A plea that came between was answered with "serving", and the correction left in the same instant. By the trace, the simulator then delivered them in the other order, so the follower waited for its next plea.

**Fix.** The tree is told at the end of the same step, and tells its followers.

**Cost.** None.

**Test.** `TestAFollowerOfUnheardNodesNoticesAsSoonAsThey`, which was `TestOpenAFollowerOfUnheardNodesNoticesLate`. It also passed 150 seeds, where 1 of 40 had failed.
