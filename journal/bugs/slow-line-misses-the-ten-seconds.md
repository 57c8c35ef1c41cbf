# A line of slow links missed the 10 s

**Found by** a model in the simulator, first as coalition seed 88201194.

**How it showed.** With 16 validators in a line and hops of 75 to 150 ms, the block after the fork block took 5.3 to 10.4 s in 12 seeds, and two were over 10 s.

**Cause.** Timeouts grow with the measured round trip, but pings began only once a block was 3 s late. Three rounds failed before their answers were in.

**Fix.** During a carry, a validator that reaches over a third of the stake only through others pings at once. The same block now takes 4.2 to 8.0 s, in 24 seeds.

**Left.** No protocol meets a fixed time on every connected graph. In a line of 150, the nearest quorum spans 100 hops, so at 150 ms each its signatures need 7.5 s to meet for the fork block alone. Promise 5 has to assume a bound on delay.

**Cost.** A ping a second during a carry, in such graphs only.

**Test.** `TestALineOfSlowLinksCommitsInTimeAfterAReset`.
