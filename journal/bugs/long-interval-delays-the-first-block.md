# With a long block interval, a liar delayed the first block after a reset

**Found by** a model, while testing a condition that the promises had put on the 10 s.

**How it showed.** With an interval of a minute, one of four validators restarted at the deadline, and a liar said that it voted and did not. No block followed the fork block within 10 s. Six other cases were on time.

**Cause.** A restarted node trusts its record once a block is late, and took that to be the interval and 2 s. But the block after a fork block is due at once.

**Fix.** There it waits 3 s, whatever the interval. The condition is gone from the promises.

**Cost.** None. The witness and the anchor vouch for such a record either way.

**Test.** `TestABlockSoonFollowsTheForkBlockHoweverLongTheInterval`.
