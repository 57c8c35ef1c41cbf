# A slow follower never delivers its orphan

**Found by** a tester, a model, on real processes.

**How it shows.** The only holder is a follower with an uplink of 1 Mbit/s. In 80 s it leaves about 90 upstreams as silent, and its orphan of 1.3 MB never arrives. The payments stay `reverted` until the link is fast.

**Cause,** by the tester's reading and logs: a follower calls an upstream silent after a second with no answer to its plea. The plea waits behind the orphan, so the follower drops the link, and the transfer starts again.

**Fix.** A follower keeps an upstream that has asked it for an orphan, for as long as that orphan takes at 12 kB/s.

**Tests.** `TestAFollowerKeepsTheUpstreamsThatItIsSendingAnOrphanTo`, and the script `sums/slow-follower-never-delivers-orphan`.
