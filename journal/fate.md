# A payment's fate, and paying many

**Problem.** At `a82e196` a node knew a payment only by its ID, and the wallet knew only the chain's nonce. So a drop was forgotten at a restart, a retry was called `DROPPED` though its order had paid, and runs at once signed one identical payment and each reported it. Only the chosen options below were built, so the comparisons are reasoning.

## On the node

| Question | Options | Chosen, and why |
|---|---|---|
| How does `dropped` last? | Store each drop; work it out again when the payment is posted | Work it out. A drop follows from the payment and anchored data. Storing would let anyone fill a disk for free, and still tell nothing to a node that never saw the payment. It runs only where a post used to be refused. |
| How is a nonce looked up? | A third table in the index; the sender's slots that are there already | The slots. A third table would add a third to the index and to its work at each commit. Nonces on the chain are consecutive, so bisecting the runs takes one read a step. |
| Where are reverted payments listed? | Among a page's rows; beside them | Beside them. A cursor that passed a reverted row would never show it committed, and released programs take every row to be in a block. |
| How do receipts outlast a snapshot? | A file of old heights; the block log | The block log, which already has them. The batches before the gap answer by ID only, since a list that crossed the gap would look whole. |
| When is a sender unknown? | At once; after the next block; after a batch dated later than the call | The last. One more block is not enough for a node that is always three behind. A true stranger waits about a block for its 422, and gets 503 if no block comes. |
| How large was a reset that the node missed? | Say nothing; count the carry | Count the carry, and mark the figures `partial`. The carry may have ended early, and may include a batch that had only prevotes, so they are estimates. |

The suspicion that a liar can show a payment at a wrong height was right: any later certificate led back to its batch. A proof now has the parent's header, which shows that this block added the batch. The same liar could show a final payment as `committed` for ever. We did not upgrade such a proof to `final`, since that would rest `final` on a quorum. The client asks the other nodes instead.

## In the wallet

The record is an append-only file under a lock, since rewriting it for each payment costs the square of the payments in flight. It does not use `reclog`, which has one writer and doesn't build for Windows.

- **A nonce is not freed by the clock.** An expired payment may be in a reverted block, which was the rollback case. We first meant to demand a proof, but then a payment signed while the anchor is down would wait behind a gap. A node's word is enough: if it lies, the new payment is proven `replaced`, and no money moves twice.
- **The next payment resends those before it**, or a process killed between its write and its post would hold up the key until the expiry. It resends only those marked as sent, because a program that crashed between `Sign` and its own write will sign again.
- **A rival on the same terms counts as paid only if the order named its nonce.** Otherwise two wallets without a shared record would both claim one payment.
- **Open.** Two wallets with separate records can still sign the same payment, and both report it. [A random expiry](false-answers-review.md) makes that rare.

## What makes two runs one payroll

| Known by | Goes wrong when |
|---|---|
| The file's bytes | It is saved again, or one typo is mended: everyone is paid twice |
| Line numbers | It is sorted |
| Rows' contents, for ever | Next month's salaries are the same: nobody is paid |
| A name, and rows' contents within it (chosen) | A copy has another name, a paid row is edited, or the record is left behind. Each is noticed and refused. |

## Measured

`wallet pay --file`, until every row is final, on a devnet of four validators with 1 s blocks. The machine had 32 cores and a load of about 25. Each figure is one run, from before payees were checked against the curve.

| Rows | First run | Its CPU | Run again |
|---|---|---|---|
| 10 | 2.7 s | 0.08 s | 0.02 s |
| 1,000 | 2.1 s | 0.7 s | 0.06 s |
| 10,000 | 4.0 s | 4.1 s | 0.25 s |
| 100,000 | 28 s | 33 s | 2.9 s |

A small file takes the time to finality. A large one has 8,000 rows open at once, which at about 2 s to finality allows some 4,000 a second, and 3,600 were measured. The record takes 1 KB a row and is read whole, which is why a payroll is limited to 250,000 rows.

`BenchmarkIndex`, one run on 2 cores of that machine, has a sender that makes a tenth of all payments. Finding one of its nonces took 0.44 ms among 2.4 million payments and 0.58 ms among 24 million. Indexing took 0.43 and 0.41 µs a payment, as before, since none of this adds work for each payment at a commit.

Of 60 other ways to save one small file, 30 paid the same rows, 30 were refused with the line and the cause, and none was misread. One refusal is of an ordinary form, `1.000E+03`. It stays, since a spreadsheet that writes an exponent has usually rounded the number.

## What went wrong

- Adding `time` to receipts broke the scenarios' checker, which compares whole receipts. The packages' own tests did not show it.
- A row that began with `#` was first skipped as a comment, which would have left out a payee whose first column was a reference such as `#12`.
