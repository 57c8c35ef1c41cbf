# Leaders that kept failing put a reset off for good

**Found by** a reviewer, a model, in this journal. Our test then showed it.

**How it showed.** With a registration overdue and the leader restarted every 4 s, no reset came.

**Cause.** Each leader gave a proof 15 s more. And a restarted member takes the epoch to have just begun until it sees a command, of which a halted chain has none.

**Fix.** While a registration waits, the leader commits an empty change each second. It says how much of the epoch is left, and how long leaders have waited past its end. They wait 30 s in all.

**Cost.** One small write a second, in that state alone. A single anchor [needed more](restarting-anchor-puts-a-reset-off.md).

**Test.** `TestLeadersThatKeepFailingPutNoResetOffForGood`.
