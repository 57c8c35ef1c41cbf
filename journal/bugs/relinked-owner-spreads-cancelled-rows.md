# A validator that came back spread cancelled rows

**Found by** a tester, a model, on real processes, within minutes of [the fix for restarted owners](restarted-owner-takes-cancelled-rows.md).

**How it showed.** A validator took a payroll of 1,500 rows as it was cut off. Two others took the voids, which waited behind an earlier order. When the cut healed, all the rows paid.

**Cause.** The validator owned the sender. It cut the rows into a run at its first beat with a quorum, and its peers' notices left only at their next. On a quiet chain it could propose them itself.

**Fix.** A status says whether its node holds voids. If any peer's does, a validator that has just regained a quorum, after a start, a pause or a cut, spreads nothing and takes no offers for 2 s, and until it has checked the notices that came by then. Its payments go to their next owners meanwhile. Peers also send it the voids that they were only told of, since the node that was posted them may be the last to relink.

**What lost.** Timing both waits from the direct links. In a thin graph, liars could then have kept every proposer from taking offers, by dropping their links again and again.

**Cost.** If all validators restart while a void waits, payments start 2 s later. The rule rests on time, as the wallets' wait of 3 s does: notices that take over 2 s to arrive can still lose.

**Test.** `TestAValidatorThatComesBackSpreadsNothingCancelled`.
