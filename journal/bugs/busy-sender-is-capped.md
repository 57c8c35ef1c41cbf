# One very busy sender is capped (a limit of speed)

**Found by** the model that built [the owners](../owners.md#left-open).

**What we ran.** 24 simulated validators with a limit of 4,000 a second took 1,200 a second from a crowd, and for 30 s as many from one sender. That one got 450 to 820 a second, and fell 18,000 behind. All its payments had paid 35 s after it stopped, with no resending. The crowd's p99 was 4.9 s.

**Why it is no bug.** Nothing is refused, lost or answered wrongly. The rate is its owner's credit, which [the manual](../../docs/payments.md#limits) states, and which bounds what a hostile owner can make all nodes check. Giving it the credit that other owners claim and don't use would be faster, and was not built.
