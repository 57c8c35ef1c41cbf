# A starved `kestrel load` stalled for good, and reported a million payments lost

**Found by** a tester, a model, once. A `bench-100k` of `bc27dc4` on an overloaded machine also reported 1,401,905 lost.

**How it showed.** A validator, a follower and `kestrel load --rate 70000 --for 20s` shared one core. After 7 s almost nothing committed, while blocks went on and the validator held 450,000 payments. The report said 1,266,143 lost.

**What `lost` counts.** Every valid payment that was due, and that the clients have seen in no lasting block when the drain ends. That includes those which no node accepted, and those which still wait.

**Cause.** None of the held payments could pay. We asked both nodes about 100 senders, twice, and the next nonce of each was at neither. The generator kept those gaps open. After one post timed out it took the node for gone, and signed and posted all of that node's payments again at once: up to a million. Those timed out too, or passed its own limit on posts, and so on.

**Fix.** Such payments still go at once, oldest first, but only 4,000 for each node are unanswered at a time. The same run then paid all 1,400,001, the slowest after 193 s. The nodes were unchanged in this, so they had lost nothing. We have no record of the `bench-100k` run, and infer its cause from the likeness.

**A wrong guess.** We first left this alone, as the price of leaving a hung node quickly.

**Cost.** A dead node's payments move at up to 80,000 a second for each node of the cluster.

**Test.** `TestStrandedPaymentsGoOldestFirstAsFastAsNodesAnswer`.
