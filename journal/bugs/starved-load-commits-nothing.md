# A starved `kestrel load` had nothing committed (no fault of the nodes)

**Found by** a tester, a model, once. We repeated it three times.

**How it showed.** A validator, a follower and `kestrel load --rate 70000` shared one core. After 7 s almost nothing committed for a minute, while blocks went on and the validator held 450,000 payments.

**Cause.** None of those could pay. We asked both nodes about 100 senders, twice, and the next nonce of each was at neither. So `payments_slow`, which goes by payments that could pay, was silent.

By reading, the generator keeps those gaps open. With 256 posts unanswered it takes a node for gone, and sends all that is overdue again at once: over a million at a time. Those posts race each other, so the oldest seldom get through.

**Not changed.** That rule is how the generator leaves a hung node in the fault scenarios. Give it cores of its own.
