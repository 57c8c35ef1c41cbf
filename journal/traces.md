# A short roll call after a plain restart

**This was undone,** and is kept in [a patch](alternatives/short-roll-call.patch) with its tests. The halt that it mended is open again.

## The problem

Once [votes ended with the process](votes-end-with-the-process.md), a group that was restarted whole held the roll call of a restore. That cost 3 to 8 s, and [halted the chain](bugs/restarted-anchor-waits-for-absent-set.md) if an absent joiner's deadline had passed. A single anchor always had that fault.

## The rule

A log can be old in two ways, and each needs its own evidence.

| The log lacks | Evidence against that |
|---|---|
| Entries of its own last group | Each member keeps the end of its Raft log, and its ticket, where no restore reaches. A quorum of the last lineup's tickets has ended, none past the founder's log. |
| Entries of a later group, on other machines | That group needed a quorum's answers, and a node names the last roll call that it answered. A quorum names none since this log's last start. |

With both, the founder waits for no missing member, and the roll call ends at a quorum of the required set. A trace gives no vote, and the roll call is still held. If any evidence is missing, the full roll call follows.

## Other options

- **The witness alone** was [built before](alternatives/anchor-witness.patch), and lost a final block when an anchor came back to its former machine. We had concluded that nobody could vouch for the anchor, and had overlooked the nodes' saved answers.
- **The kept reset as the evidence,** with no write at each step. Members that move one at a time hold no roll call, so their old backups would pass.
- **No roll call if the stop was under 3 s.** Not built. It would rest on clocks, and cover only the quickest restarts.

Our first build took any roll call that did not outrank the log's as no later. A test with two calls in one millisecond showed that wrong.

## A regression, and the third condition

A tester, a model, [broke that rule](bugs/wiped-quorum-proves-old-log-whole.md) within minutes. So the roll call must also end too soon after the last command for any copy to have posted a reset.

## Why it was undone

The same tester [broke that too](bugs/brief-stop-hides-a-hand-over.md): a set can hand over within seconds, with no reset. Both times the fault was the second row of the table. Only the old set can say that no copy has signed, and a retired set need not keep its answers. A window of 3 s would be sound, but hardly any real restart fits in it. A halt that the operator can end is better than a second history.

## What it cost, and left

- One more small write for each of Raft's, with a sync if `witness` is set.
- A stop of over 18 s, a reboot with no `witness`, a second restart or a change of leader during the roll call each bring the full one.
- The required set's quorum is still needed. So the simulator still draws no dead old set together with "all members killed", which `babb51e` survived at the price of [signing from an old log](bugs/moved-group-revives-without-roll-call.md).
- The group's exhaustive model has no traces. `TestNoGroupCommitsPastWhatItsTracesShow` checks the first row in random runs with moves, and fails if the comparison of logs is taken out.

Other tests: `TestATraceVouchesForNoHomeThatLacksAFinalBlock`, `TestAGroupThatIsRestartedWholePausesNoLongerThanForAFaultOfItsLeader` and `TestLastingWitnessesMakeABatchFinalWithin4sOfThePowersReturn`. The last lags entries but not refusals or the roll call's name, as the real anchor does. With those lagged 4 s too, a batch was final after 5.7 to 9.8 s.
