# The way out

## The problem

A claim needed a quorum to confirm it, so on a dead chain even a final withdrawal was never paid, and a balance could not leave at all. A reset is no cure, since it brings back the same validators or none.

## Closing

### What counts as standing still

| Option | Verdict |
|---|---|
| The dates of entries | Rejected. A clock that leaps a week, or an anchor that was off for one, would end a sound chain. |
| The leader's steady clock, as for suspension | Rejected. It starts again with each leader, and a week seldom passes under one. |
| A count of epochs | Rejected. The epoch's length is a rule, and can change meanwhile. |
| **The sum of the lengths of whole epochs, folded from the log** | Chosen. Every reader can work it out, so nodes warn too. |

The first version of that had a hole, found by reading: with an epoch of a day and a `close_after` of a day, one outage fills a whole epoch. So there are at least three epochs, and the leader must run 30 s more. A single clock for all unsettled movements was also dropped, since censors could take each batch of movements just in time and so double the wait. Each epoch's movements have their own.

The count is a pointer that stays nil before protocol 8 and without an escrow, because members of two releases must sign the same bytes for a summary.

### Restores

The design said that members note a closing as they note a reset. But a noted reset only makes a roll call wait, and on a dead chain nobody comes. So the closing's entry carries all that the payouts depend on, and a restored log takes the noted entry again, at whatever checkpoint it has. Its ID is the hash of that body.

Payouts can't be confirmed by anyone, so a restore can lose them. Numbering them as movements was rejected, since the payer acts once on each number, and a restore would give one number to two payouts. They have IDs that follow from the ledger, and the list's cursor holds a hash of the log.

### Movements in flight

| Unconfirmed movements at the closing | Verdict |
|---|---|
| Void them | Rejected. A restore can lose the entry that confirmed a claim which was already paid. Its exit would then be paid in full again. |
| **Confirm them all** | Chosen. The ledger has made some prefix of them, and any proof says which. |

A deposit that the ledger had not made is paid back by its ID. Adding it to its account's payout was the first idea, but an account's absence can't be proved, so a replaced key could have taken the deposit by claiming to have no account.

### One payout or many

A payout for each hold would need no limit on a proof's size, but a wallet could never know that a node had shown them all. One payout for the whole account is complete by its proof, and a large account's proof [comes in pages](pages-of-grants.md).

### What was run

`simulate -closing` plays a whole seed with money and transactions, kills the chain in one of three ways, and restores the anchor at a random choice of five steps, from the closing on also to a backup from before the death. `TestARestoreAtEachStepOfAClosingPaysNobodyTwice` does each step by itself. `scenarios/closed-chain.toml` does it with real processes and the real commands.

## Forced withdrawals

### How validators are made to take one

| Option | Verdict |
|---|---|
| A binding entry with a deadline, as for a registration | Rejected. Any user could then have a slow chain reset, and revoke others' payments. |
| The signed transaction, kept in the anchor's log | Rejected. A transaction has a `since` and an expiry, and censors date the batches. |
| **A movement of the escrow** | Chosen. Movements already come in order, bind honest voters after an epoch, and count towards a closing. |

A movement can never be refused, or it would hold up all later ones. So this is the first whose entry may fail, and the ledger judges the controller, the order and the balance again when it comes.

### Beating a reset

Movements go first on a new fork, ahead of the replay. So a user could pay a shop, force the same money out, and wait for a reset. A batch made on a later fork than the withdrawal's marks it stale, and it fails. The ledger can't check that mark, since a carry takes batches to later forks, so voters do. One that is logged after the reset fails while orphans are owed. That rule had no end at first, which let censors keep arrears in the ledger for ever. The anchor now sets it only for 70 minutes after a reset, by when the orphans have expired.

### Replays of the request

An order's record stops a paid one from paying again, but a failed one leaves no record, and anyone could have posted it again once the money was back. The signature now covers the proof's count of movements, and the anchor takes one withdrawal of an account from that count on. It covers an expiry and the most fee too.

### What was run

`simulate -closing` forces withdrawals under the IDs of ordinary orders, posts old ones again after their keys are replaced, and has liars mark them for the wrong fork. In `scenarios/forced-withdrawal.toml`, every validator runs a program that refuses one customer's transactions.

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

### A forced withdrawal

1. The account's controller signs the withdrawal, with a proof of the final balance from any node. A grant's keys can't.
2. The anchor checks that the balance covers the amount, the fee and the opening fee. It logs the withdrawal as [a movement](../docs/escrow.md#the-books) of the kind `forced`, which leaves the escrow as it is.
3. Once that has been confirmed for a whole epoch, honest validators vote for no batch of payments until it is in. Deposits and claims wait behind it too.
4. The ledger pays it to the exit and charges those fees, or fails it for nothing. Either way it is settled.

| It fails in the ledger if | Then |
|---|---|
| The balance no longer covers it, or the fees have passed `--max-fee` | The command stops. Try again with another amount. |
| Its order has been paid or cancelled | The command says so. |
| The account has another controller by then | The new one must sign. |
| A reset has come since the anchor logged it, or it was logged within 70 minutes of a reset whose [replay](../docs/replay.md) is still owed | The command posts it again. So it never takes money that a revoked payment had spent. |

A failed one's receipt says `insufficient_funds`, whatever the cause. No forced withdrawal can cause a reset, whether it is made or ignored.

An account may have one forced withdrawal for each proof. So a copy gets the same number, and another gets `bad_proof` until the first is final. `bad_withdrawal` (422) says that the signatures, the balance, the fees or the expiry rule it out. It gets `not_ready` during a reset's carry.

An account that has made plain payments and has not migrated must add `--unused-id`, since a plain withdrawal under the same ID would pay too.

### A closing

The anchor counts that time in whole epochs, and waits for at least three. So an outage of the anchor or a jump of its clock counts for one epoch at most. Once the time is up, its leader must run for 30 s more, in which a batch or [a rescue](../docs/suspension.md) still saves the chain.

After the closing, no block becomes final and no epoch ends. Posts, registrations, new deposits and ordinary claims get `chain_closed`, and validators stop voting. A payment that was only `committed` is void, though its receipt stays as it was.

| What | Is paid to | On |
|---|---|---|
| An account, with all that it had reserved for grants and open orders | The address that its controller signs for, which by default is the signing key's | The signatures of its controller at the closing. A replaced key and a grant's keys get nothing. |
| An exit, less the claims that the ledger had yet to make | The address that the exit belongs to | Anyone's call |
| A deposit that the ledger had yet to make | Whoever sent it | The first claim of any account |

These add up to the escrow's balance. `max_outflow` does not apply, and there is no fee. Repeating a claim pays nothing twice, and there is no deadline. Money in an account that nobody can sign for stays in the escrow.

A repeat of a deposit that the log holds still succeeds, even if it is to be paid back. `chain_closed` says only that this log lacks the deposit.

Each member notes the closing [outside its home](../docs/anchor.md#backups) before anyone can read it there. If a restored log lacks a closing that any member has noted, the anchor logs it again with the same ID before anything becomes final. A log that holds the closing waits for no validator when it starts.

- A node's proof of an account comes in pages above 2 MB of grants and holds, and a disk's above 24 MB.
- **The anchor and the nodes keep every payout's entry in memory,** since no summary follows a closing.

## From TypeScript

`wallet.force` and `wallet.claimAccount` take Go's steps, and a passkey can sign for them. Three things differ.

- **A warrant is signed once for all retries,** since each of a passkey's signatures is a prompt. So a forced withdrawal's expiry moves in steps of ten minutes, where Go takes the present second.
- **A node's proof is passed on as it came.** The library checks it first, and if the anchor refuses it all the same, the next node's is tried.
- **A key that has not migrated can't force.** That needs the word of `--unused-id`, which only the command line and Go take.

The first test in a browser passed a forced withdrawal, and hung on one that was refused. The anchor let no page read the answers of these two calls, so the library had posted blind, and had learned of success from a node's proof.
