# A line of slow links missed the 10 s

**Found by** a model in the simulator, first as coalition seed 88201194.

**How it showed.** With 16 validators in a line and hops of 75 to 150 ms, the block after the fork block took 5.3 to 10.4 s in 12 seeds, and two were over 10 s.

**Cause.** Timeouts grow with the measured round trip, but pings began only once a block was 3 s late. Three rounds failed before their answers were in.

**Fix.** During a carry, a validator that reaches over a third of the stake only through others pings at once. The same block now takes 4.2 to 8.0 s, in 24 seeds.

**Why the margin is small.** In 120 later seeds the block took 4.3 to 6.9 s, but for one at 8.2 s. The fork block always takes 2.5 s, since word of the saved reset and then the precommits must each cross the line. In the slow seed the first proposal had payments. A proposal travels at 0.1 s a hop, but its batch is pulled from neighbour to neighbour at about 0.25 s a hop. The far voters gave up after 1 s, and a failed round costs 3.2 s there. An idle block always follows, in 2.4 s, so about 8.2 s is the most that honest nodes take. The test's five seeds take 4.3 to 6.1 s today, and any change that reshuffles them can draw that case. Nothing was changed.

**Left.** No protocol meets a fixed time on every connected graph. In a line of 150, the nearest quorum spans 100 hops, so at 150 ms each its signatures need 7.5 s to meet for the fork block alone. Promise 5 has to assume a bound on delay.

**Cost.** A ping a second during a carry, in such graphs only.

**Test.** `TestALineOfSlowLinksCommitsInTimeAfterAReset`.
