# Where the documents contradicted each other

At `babb51e` a model listed 15 places where two documents disagreed. Another model, which had written none of the fixes, read each place again.

| | They disagreed on | Verdict |
|---|---|---|
| D1 | Whether the time to `final` is promised | Gone. It is measured and audited among honest validators. |
| D2 | Whether a restore can lose a confirmed deposit | Gone. The escrow's page names the assumption, and the known issues give the cases outside it. |
| D3 | Whether a lost book can cost money | It was still there. The promise stands, and now points to the open bugs and limits that break it. |
| D4 | A limit of 128 blocks on the 15 s after an outage | Gone from the runbook. Only an old release's changelog has it. |
| D5 | Whether a restored anchor posts renewals | Gone. No page says that it does. |
| D6 | Whether `signer/` holds the last reset | Gone. |
| D7 | Whether a change of leader can bring a roll call | Gone. Only a group that can't elect one holds it. |
| D8 | Whether restoring only disks is safe | Gone. The known issue names the witness's volume. |
| D9 | Which faults miss the 5 s | Gone. The README names both. |
| D10 | Whether 200 million accounts fit in 16 GiB | Gone. A joiner has since peaked at 14.6 GiB. The page still gives an earlier build's 17.7 GB, and the machines' 32 GiB. |
| D11 | Whether every open bug has its test | Gone. Each test that the known issues name exists, and each expected failure is named there. |
| D12 | An hour or 61 minutes for `expires` | Gone. A node takes an hour, and a batch one minute more. |
| D13 | Whether a reset may cause `given_up` | **Only the wording changed.** The manual is right, and the audit asks more in that one case, which it now gives as its own rule. [Putting such a payment back](bugs/given-up-during-a-carry.md) could revive a cancelled one, and we did not want to ease the checker. A run that meets the case would fail falsely. |
| D14 | Whether a stop binds every device | Gone. It does until one of them undoes it. |
| D15 | Whether deposits go before the fallback | It was still there. Those from before the reset go first, and a new one gives way. |

## Promises against `babb51e`

The five promises and the README's limits are word for word the same. `docs/promises.md` differs in these:

| Change | Verdict |
|---|---|
| A restore may also rely on a member's note of the last reset. | Stronger |
| The time to `final` is no longer called "no promise". | Stronger |
| The hold counts a payment only once it has committed. | Stronger |
| An open bug breaks the hold's bound with a small `max_batch`. | The bound is the same, and the bug is listed. |
| A download of over 95 s from holders with a third of the stake or less brings a renewal. | **Weaker for a slow honest holder,** whose `committed` receipts it revokes. It ends the liars' 53 s for each orphan, which broke promise 5. [Its file](bugs/slow-download-from-few-holders-revokes-receipts.md) has the argument. |

`docs/payments.md` says that a newer rival beats the older ones that were posted to the same node. A fix had added an exception to that, and we took it out again. [The old build did not keep it either](bugs/older-rival-wins-in-a-backlog.md), and the fix only shortens that race. What remains is an open bug, with its own expected failure.
