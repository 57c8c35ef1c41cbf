# A ring of seven never drained a burst

**Found by** a tester, a model, [on real processes](../../internal/lab/openbug/testdata/repairs/few-links-never-drain-a-burst/README.md).

**How it showed.** Each validator lacked two of six links. After a burst from 64 wallets, payments fell to a few hundred a second while the pools grew.

**Cause.** A node passed over an owner to which it had no link. So nodes disagreed on a sender's owner, each owner got some of the nonces, and none had a run with no gap. We had also suspected [the status `Swamped`](swamped-nodes-stall-a-thin-graph.md), but the backlog drains with that left in.

**Fix.** An owner is able if it says that it spreads, however it is heard. Hand-overs go to it in envelopes, which are never widened.

**Result.** On three cores, the script had 298,000 of 612,000 final a minute after the burst. With the fix all were, in three runs, within about 10, 25 and 40 s. With all links it took 10 s.

**Cost.** Relays carry those hand-overs. A hostile relay can drop them, which costs what a hostile owner does.

**What is left.** Batches are now large, and [rounds can fail on them](../../internal/lab/openbug/testdata/repairs/few-links-fail-rounds-in-a-burst/README.md). We have tried neither smaller batches on such a graph, nor sending runs and parts through others.

**Test.** `TestARingDrainsABurstOfFewSenders`. Without the fix, about 10,000 were unpaid after its minute in each of three seeds. With it, all had paid in 16 to 25 s.
