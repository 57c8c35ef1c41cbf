# New accounts at the ration

## The problem

The rules may allow 20,000 new accounts a second, from one payer or from many, and `overload-new-accounts` wants none overtaken by one over 5 s younger. It gave 6.0 s here, and up to 7.0 s earlier.

## What was wrong

| Fault | How it showed | Change |
|---|---|---|
| On a quiet chain, proposers spend a quarter of the ration on payments that are offered to them. Those were a few seconds old, and passed the owners' lines. | The overtaking was about the longest wait, less the 4 to 5 s for which a payment stays on offer. | Once the burst is nearly spent, a payment to a new account goes straight to its owner. It is offered only after every owner has had it, so hostile owners still can't keep it out. |
| An owner may spend a quarter of what is left of the burst each second, and the burst was always 65,536. | A lone owner with little stake could not pass 16,384 a second. | The burst is at least eight seconds of the ration. |
| A node hands a payer's orders over oldest first, at the pace of blocks. | With a small `max_batch`, an ordinary order stayed behind its payer's payroll to new accounts. | Orders that would only join a line for the ration are handed over last. |

**The wrong guess** was that owners' lines drift apart by chance. They do, by about a second. Handing every waiting payment to all its owners had been tried against that, and gained nothing.

## Results

All ran on four cores of a shared machine.

| `overload-new-accounts` | Before | After, in two runs |
|---|--:|--:|
| Overtaken by, at worst | 6.03 s | 1.40 s and 1.14 s |
| The same at the p99 | 3.31 s | 0.29 s and 0.31 s |
| An ordinary payer's longest wait | 11.9 s | 15.9 s and 15.6 s |
| A rich payer's longest wait | 19.5 s | 32.1 s and 27.7 s |

The waits are longer because the chain now keeps to its ration. Before, the proposers' quarter came on top of the owners' whole.

`kestrel wallet pay --file` paid 250,000 new payees on a devnet of four validators. Every few seconds the same key paid an existing account too.

| Ration | | Before | After |
|---|---|--:|--:|
| 1,000 | The whole command | 178 s | 198 s |
| | New accounts a second, after the burst | about 1,070 | about 1,020 |
| | The other order's longest wait to `committed` | 2.75 s | 0.88 s |
| 20,000 | The whole command | 36 s | 32 s |
| | The other order's longest wait | 0.85 s | 0.89 s |

The command's end was looked for only every 11 s at 1,000, and every 4 s at 20,000. At 20,000 the burst covers most of such a payroll, so the steady rate there is shown only by `TestALoneSenderGetsTwentyThousandNewAccountsASecond`. Four validators also held 1,000 new accounts among 20,000 payments a second, just after a burst, with a worst final wait of 1.38 s before and 1.39 s after.

A wallet keeps two windows of 32,768 rows open. So within one payroll, rows to existing accounts can still wait behind that many rationed ones. The payroll as a whole ends no later.

## A steady 20,000 a second

`new-accounts-20k` and `new-accounts-20k-one-payer` spend the burst in a rush. They then open 20,000 accounts a second for a minute, among 5,000 other payments. Four validators and the load shared four cores of a busy machine. No payment was lost, and the model agreed in every run. These are the worst final waits, of one run each.

| Rush | One payer | Many payers |
|---|--:|--:|
| 20 s, which leaves a little of the burst | 1.38 s | 1.36 s |
| 24 s, as in the files | 1.64 s | **5.14 s, which fails** |
| The same, with both scenarios at once on those cores | **28.5 s, which fails** | **11.9 s, which fails** |

**With many payers and no burst left, the scenario misses its limits.** About 160 fewer committed each second than were sent, and rich payers waited up to 7.2 s, against 1.7 s for other openers. Payments that were sent alone had a p99 of 2.97 s, where the limit is 2. The cause was not traced. A likely one is that an owner with more than its share of the openers may use the others' spare ration only once some of the burst has built up again.
