# The last check from outside

A tester, a model that wrote none of the product, listed what the brief and the manual promise, and checked records of clients against that. All runs had five cores of a busy machine, so no wait here is a figure of speed.

## What is promised, and what checks it

[The audit's list](../audit/PROMISES.md) has each rule with its source, and what it leaves to other tests. [The soak](../internal/lab/openbug/testdata/tallies/soak/README.md) is a second recorder, with a checker of its own.

| Promise | Faults under load | Checked by |
|---|---|---|
| The brief's five: agreement, finality, registrations, at most once, liveness | Resets with lagging views and floods; kills, freezes, cuts, wipes and restores of nodes and members; a liar | Both |
| An order or a debt pays once, and never after its cancel or a revocation | The same, with racing workers and thieves | Both; grants only in the audit |
| A committed receipt survives a reset, or comes back by the replay with its result and fee | Holders that are cut off, killed or late; rivals | Both, and `scenarios/replay-rivals.toml` |
| The escrow's books; a forced withdrawal pays once; a closed chain pays each controller once | The same, and then the death of every node | The audit, and the soak's `wayout` |
| The feed gives every balance, with one cursor for all nodes | All of the audit's | The audit |
| A half-failure costs no reset, and does not stop finality | A site that is mute, deaf, apart, lossy, flapping or frozen, two of those at once, and through resets | The soak's `halves` |
| Half of the stake may be lost; a standby never signs twice | Rescues; takeovers amid resets and restores | The soak; rescues also in the audit |
| A stale node says so; an upgrade from the last release keeps all this | Freezes and cuts; a roll amid faults | Both; the upgrade only in the soak |

Neither checks the targets of 0.5 s and 1.5 s, a coalition of liars, a validator that censors, or power loss.

## What the audit had lacked

| It now | So that |
|---|---|
| Forces withdrawals through the anchor, half of them against the same order at the nodes, and posts copies and a stranger's signature | Each is logged once for each signature, and pays once. |
| Kills every node until the chain closes, and claims about 310 accounts twice, with each key that ever signed for them, across a crash of the anchor | Just the controllers are paid, once, and what is owed is the escrow's balance. |
| Reads the whole feed in JSON | Its one rule gives the audit's own ledger after every batch. |

21 doctored records show that those rules can fail. The project's own load still does not read the feed.

## What was found

| Finding | Outcome |
|---|---|
| **A wrong answer:** for 0.1 s after a freeze, a stale node could say that it was ready. | [Mended](bugs/ready-after-a-freeze.md) |
| `kestrel check` asked three nodes about a payment that a rival had replaced, and only its holders know of it. | It then asks all. |
| The audit's probe could resend a patient wallet's older rival to every node, and the check then blamed a node when that one won. | The probe takes another payment. |
| The soak's `stories` timed out, since nodes now hold an order until its key's conversion is final. | It sends no such order. |
| A testnet with a seed is the same chain each time, so a member's note of one run's closing closed the next run at once. | That is the design. The audit deletes its notes, as scenarios do. |

## Changed tests, read a second time

| Change | Verdict |
|---|---|
| The test of a clock's jump posted again after any refusal. | Too loose: a node that called the payment invalid would have passed. Now only a 503 is excused. In 282 runs the first post was taken, so the refusal that it was changed for was not seen. |
| The audit sent no surge at 100 ms a block. | No cause was recorded, and the default pace had no audit of overload. It is back, and passes. |
| The audit counts a reboot until the node's next lost record, and not for 2 s. | As strict. It is only a count for coverage, and another rule fails a node that recovers without cause. |
| Scenarios sent their rivals only once the whole replay was over. | Too loose, since none could then win. They now start at its first batch. |
| A run of another chain's transactions may unpack, if every signature then fails. | As strict, once the same check passes them on their own chain. |
| The drawn validator proposes at a height that is never ceded. | As strict. |
| An idle validator's word may say how long its turn takes. | As strict. It still may cede and offer nothing. |
| At such a height, a stalling validator may be passed over at the cost of a round. | **Weaker.** It is the price of the bound on hostile turns, and excuses nothing else. |

`replay-rivals` posted 662 of its 1,000 rivals before their payments were back, and none won. With the ledger's pause taken out it still passed, since honest proposers also keep rivals out. With both taken out, 431 receipts were revoked and it failed.

## The runs

| Nodes of | Run | Verdict |
|---|---|---|
| `fe381d72` | Audit, seed 940101 | Passed: 16 resets |
| `fe381d72` | Soak: `upgrade`, `rough`, `faults`, `resets`, `anchor`, `cancels` | Passed: 34 forks, 281 faults, 6.1 million checks. `stories` failed in the rig, and passed both ways after its mend. |
| `b9c92fb8` and later | Two short audits, seeds 940104 and 940111, while its new parts were built | **The first failed** for the stale answer, and for two errors of the audit's own. The second lacked only the faults that a short run leaves out. |
| `47f933cd`, with that mend | Audit, seed 940108, at 100 ms with a surge of 20,000 a second | Passed: 19,032 payments rolled back, 113 forced withdrawals paid, 315 payouts |
| `c4c894fb` | Audit, seed 940103, at 100 ms and three times the load | Passed: 61,326 rolled back, 18 receipts revoked as the manual allows |
| `c4c894fb` | Soak: `halves`, `standby` | Passed: 9 half-failures with no reset, 2 rescues and a takeover. Finality paused for 0.4 to 1.1 s. |
| `95b72d27` | Soak: `halves` twice, with collectors and 3,000 more payments a second | Passed: 12 half-failures with no reset, and a rescue. Finality paused for 0.5 to 1.5 s, and once for 2.3 s in freezes with loss. |
| `95b72d27` | Soak: `wayout`, `restores` | Passed: 53 restores of the anchor kept all 776 final blocks. |
| `47fce01f` | Soak: `doctor` | The right rule caught 45 planted errors, and two had nothing to be planted in. One fell before protocol 8, so only other rules caught it. It is now planted later, and its own does. |
| `475b8de3` | Audit, seed 940114 | Passed: 17 resets |
| `475b8de3` | Audit, seed 940122 | **Failed one rule.** A follower that a reset seated said `cut_off` for 0.15 s while a quorum was up. |
| `475b8de3` | Soak: `halves` | **Failed one rule.** Two streams went 7.1 s without a keep-alive, where 7 are allowed. The cores were starved, which is the likely cause, but that was not shown. |

Neither failure lost a payment or paid one twice, and neither run was repeated. The first is an open bug. A seated follower's time to link counts from its lease's last renewal, which may be 5 s old, and the test of that shows the same symptom. Counting from the seat would let a follower that is truly cut off take payments for 1.5 s past its lease, so it was left. Two later mends, of offers around a large transaction and around a change of rules, came after these runs.

After the last change to the node, `c73538d2`, the audit ran with the seed 940131 and **failed one rule, twice.** A follower was frozen for about 10 s, and the call that was waiting as it woke got `ready` with the height from before the freeze. The next call, 0.25 s later, was right. So `6a62800e` did not end the whole kind. The cause was not found, and it is an open bug with no test of its own.

The day's changes to sudden loads, failovers and deputies were also read. That found no way to a wrong answer, and two leads, which were not run. A proposer could make others drop their offers with a part that nobody had checked, which `623fb88e` has since mended. And a member that wakes from a freeze can take a rival's old request for a grant, which would cost one needless election.
