# Faults on which health was said to be silent

**Found by** a model's reading of this journal. None needed a change now.

| Claim | Today |
|---|---|
| One of four equal validators down raises no warning | It raises `quorum_at_risk`, since the rest can no longer spare one. The warnings' tests hold that. |
| A damaged index shows only when a client reads it | The node reads its index hourly and its archive daily, and warns. |
| A node with no clients never warns `payments_slow` | That warning is about the payments posted to that node. With none, none waits there, and the nodes that have clients warn. |
| A validator that dies with its connection open is missed until a timeout | Silence can only be timed. It is counted by its last vote, and not by its link. |
| Deleting `data/index` loses settled orphans' receipts | [Fixed](restart-after-skip-forgets-reverted.md). |
| A node whose disk holds only one snapshot and unanchored batches waits for an operator | It may delete neither, since they are what a quorum promised to hold. It refuses payments, warns, and goes on when a proof lands or space is freed. |
