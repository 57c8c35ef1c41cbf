# Judging transactions

The load, the check, the simulator and the audit knew only plain payments. A model that had written none of the transactions' code taught them the rest, and then attacked running nodes. It had read the ledger's code first, so neither restatement of the rules is blind, and the audit's does not show that the manual alone is enough.

## The load

The load numbers its payments, and can sign any of them again from its number. Every wait and rate rests on that. Transactions break two of its assumptions: one that lacks money never enters, and a transfer's ID depends on the payer's count.

| Option | Outcome |
|---|---|
| Make every kind of transaction a numbered payment | Not built. A cancel or an unfunded transaction has no transfer by which to find it, and a lasting order bars its test wallet's plain payments for every later load. |
| Send transactions only beside the numbered payments | Not built. No wait or rate would have covered them. |
| Number the dated transactions of one transfer, and do the rest as jobs | Built. The load finds a transfer by its reference. Overdrafts, voids and stops stay plain, so both forms meet on one key. Jobs have accounts of their own. |

The cost is the transcript. A batch of plain payments is rebuilt from five bytes a payment, but one with transactions is kept whole, up to two million entries. So a long run at a high rate can be checked only while some node keeps its history. The numbered transactions are never lasting, so the figures say nothing of the trie's cost.

The check's model does not follow the table's floor. It calls an ID taken only where any table must still have its stamp. The simulator's model follows the floor exactly.

## What was found

| Where | Finding |
|---|---|
| The simulator, in 1 seed of 250 | A payroll lost a step that a node had accepted, and stayed open with its total held. A rival with other terms stood in for step 0, and then the payroll's step 1 closed the rival. A step's place in the pool now has its terms. |
| A devnet | A plain order from a key that had made a lasting order was `dropped`, but `/v1/orders` called it open for ever, and the proof's route said that it might still enter. Both now say why. |
| A devnet | A payroll that takes the whole balance stops half paid, since later steps pay their fees from the balance. Its cancel still enters. This is by the rules, so a wallet must check all the fees first. |
| The upgrade under load | The last release exits on a disk that holds a transaction, and names the format. It does not stay up to say `too_old`. |
| The audit | Its guest did not offer protocol 8, so it heard no votes. Its aged anchor started twice with `--alone`, which counts only once. |

These held on devnets: about sixty malformed or refused posts, repeats at pruned, wiped and archiving nodes, and the last release's wallet on keys that transactions had used, which paid nothing twice. A payroll of 100,000 rows to 1,900 accounts was final 0.77 s and 0.68 s after its first post, in two runs. That was on four validators that shared four cores of a loaded machine, with blocks of 200 ms.

## Wrong guesses

- **The first workers gave up on `expired` after a rollback,** and the check then reported their transactions as neither re-included nor dropped. The holders of those batches had skipped to a snapshot, and the promise then asks the payer to post again. Workers now do, and each got its receipt.
- **Random seeds were expected to show a stranger's cancel taking a payer's place.** With the pool's three guards taken out, 250 seeds still passed. A directed test fails on that build at once, and was added.
- **The first workload was too thin.** It was paced for batches of 2 to 100 entries, and entered about ten transactions a seed. With larger batches in two seeds of three it enters two to four times as many, and only then did the lost step show.
