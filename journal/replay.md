# The replay

## The problem

The fallback had each proposer's pool forecast what the ledger would make of the revoked payments, and each voter refuse what it disagreed with, up to a budget. It had cost 4,845 lines and 83 bugs, and six known ways to drop a payment that had paid were still open. They had two causes. The pool predicted the ledger, so each rule of the ledger needed a twin. And each node had its own view of what was owed, so no rule about it could be one of validity. Transactions would have multiplied the twins.

## The choice

The ledger says what is owed, and a replay's batch is a function of the ledger and the orphans. [The manual](../docs/replay.md) has the rules. The function runs the ledger's own execution, so it has no twin, and it needs of an entry only its senders, payees, expiry and result.

| Option | Why it lost |
|---|---|
| Mend each loss in the fallback | Four attempts had failed: [fees](bugs/changed-fee-fails-revoked-payment.md), [yields](bugs/no-batch-reaches-the-payment-to-yield-to.md), [resends](bugs/resent-payment-fails-before-its-holder.md) and [small batches](bugs/small-full-batches-prolong-the-hold.md). |
| A new result for "forced to fail" | Released readers take any result but 0 for paid, and one would panic. The batch's first entries say it instead. |
| A new `reason` for it | A proof shows only the failure, so a wallet would derive another reason than the node gave. Released programs also tell by `insufficient_funds` that a payment is in a batch. A lookup adds `failed_before`. |
| A new kind of batch that restates the fees | An anchored state or a second reset could then stop between it and its undoing. One batch now makes both amendments, and released wallets find its fees as before. |
| One tip for each reset | One hostile turn could name the lowest certificate, and lose the rest. A later tip may extend the arrears. |
| Waits counted in batches, or in time | Blocks come at any pace, and a proposer can date one ahead. A silence needs both, and a batch is charged at most 2.5 s, so an outage spends little. |
| Passing a hole when an entry behind it nears its expiry | Any payer can plant a short expiry. A hole is passed only after the silence. |
| Voters refuse rivals after the pause | That is the budget of refusals again, with its [liars' company](bugs/late-orphans-hold-payments-up.md). Only honest proposers guard then. |

## What it gives up

- A rival can win until a block names the certificate. Voters used to refuse it from when they had read the orphan.
- Twelve hostile turns in a row end a pause, once in 531,000 with a third of the stake. It took twenty, once in 3 billion.
- A payment that had failed no longer pays when its sender could afford both.
- Upgraded nodes on protocol 7 have no pause and no yields. Keeping those meant keeping the fallback.

## What the attacks changed

A model that had not written the design attacked it twice before it was built. A stored batch must execute without its orphans, so a hostile old set can write any arrears into a batch that is then carried. Hence the bounds in `store/instalment.go` and `Arrears.isSound`, and the instalment that reads nothing, which ends a pause with no certificate. The attacks also brought the limit on which fees may be restated, the rule that an unchanged allowance is always accepted, and the rule that an unauthorized transaction keeps nobody waiting.

Once it was built, another model found seven ways to fail or forget a payment that had paid, each with a test that failed:

- A transaction under a grant that itself waited looked unauthorized, so its payee did not wait for it.
- One entry near its expiry let every sender's orders pass a hole. Now only its own sender's do.
- A transaction that was dated ahead was left out, where an order waited.
- No voter checked which orphans a proposer gave up on.
- Of two revoked forks, the one whose orphans were read first had the last word.
- A holder that came back after over five minutes got no wait for its holes.
- Orphans that had been taken for carried, since no voter's history reached them, were never replayed.

An orphan that was dated 19 s ahead also stopped the chain's time, and with it the allowance, so new payments waited past their bound. And it showed that [the opening fee could be charged for an old account](bugs/orphan-charges-for-an-old-account.md).

## Wrong guesses

- **That old fees were enough.** A deposit can open a payee's account first, so its payer pays no opening fee, and the fee account lacks what it had spent. Random stories found it. The entry now pays that fee again.
- **That an entry could lapse as soon as nothing would pay its sender.** Its money can hang on an entry that is later in the same pass. Ordinary results come only in a pass in which nothing could end as it did.
- **That orders behind a hole could go with the nonce payments.** An order has no nonce to wait for, so it spent what an earlier one in the hole needed. Orders wait five minutes.
- **That a transaction has one sender.** Its sponsor's later entries ended the grant or spent the fee. Stories with transactions passed with that rule taken out, until they also had gaps: nothing else made an entry wait for money.
- **That every third turn was a small price once the allowance was spent.** An old set that showed one more orphan each round delayed new payments by 46.7 s in all, against a limit of 46. With new tips ten batches apart it was 18.1 s.

## The old stories

The pool's stories are now cases of `TestWhatComesOfARevokedPayment`, and seeds of `TestEveryRevokedPaymentThatHadPaidPaysAgain`. The simulator's run on the replay as they were, but for these results:

| Story | Before | Now | Why |
|---|---|---|---|
| A payment had failed, and a deposit now covers it and all that followed | It paid | It fails | Its sender may have paid that debt again. |
| The fee has changed | The fee in force | Its old fee | |
| An order lies behind a hole | It entered after 16 s | It waits five minutes | The hole may have an earlier one of its payer's. |
| A payment behind a hole needs the hole's money | It failed after 16 s | It waits five minutes | So a slow holder needs no message. |
| A liar keeps proposing a rival of a payment that waits, after the pause | Voters refused 20 times | The rival wins | Its own sender signed it. The liar can neither fail a payment nor leave one out. |
| Millions of payments wait | Shelves of hashes guarded them | They are read again in turn | Only those in memory are guarded from rivals. |
| A payment fills a gap while orphans are missing | After 4 s of silence | After 12 s | |

## Speed

Those in this first table are single runs, with every process on five cores of a machine that was busy with other work. So they bound the time from above, and do not show whether the target of 13 s can be met. Each time runs from the holder's start, and includes about 3 s in which it loads.

| Scenario | Revoked | Nodes | Seconds | Load of the 32 cores |
|---|---|---|---|---|
| `reset-fallback-small`, at first | 2.66 million | 3 | 39.1 | About 35, and tests on the same cores |
| The same, after the fix below | About 2.7 million | 3 | 15.1 | 16 to 30 |
| `reset-fallback-escrow` | 2.72 million | 7 | 50.4 | About 25, and tests on the same cores |
| `fallback` | 2.55 million | 7 | 46.8 | 20 to 150 |

In the first run the holder sent 3.1 GB for 430 MB of orphans. A node whose memory was nearly full still asked for the next five orphans, checked them, and dropped four. It now asks only for what it has room for, and the holder sent 1.2 GB.

Later, `reset-fallback-small` ran on a quiet benchmark machine, three times alternately for each build. It replays 2.66 million payments, and the time runs from the holder's return.

| Build | Seconds |
|---|---|
| `3a79a525` | 32.7, 34.1, 37.0 |
| The code of `fa1baa9a` | 21.3, 21.6, 20.0 |

That misses the target of 13 s, and the cause of the miss has not been traced.

The function itself is a small part. In `BenchmarkReplay`, on the same busy cores, an instalment of 129,000 payments with 2% of overdrafts took 105 ms to make and save. The proposer and then the voters each take that time, and nothing overlaps the two.

## What is left

- The speed misses its target, and has not been measured at a tenth of the size.
- [A nonce payment that is resent early](bugs/resent-payment-fails-before-its-holder.md) can still fail.

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

The first instalment names the newest orphan and brings its certificate, whose hashes cover every payment. A later one may name a higher orphan. If several forks are owed, the newest goes first, since its results are the later word: no earlier fork's orphans are read in its pause, and proposers give its certified orphans 8 s to come.

The stored batch is whole, and begins with [four entries](../docs/ledger-bytes.md#a-replay) that give its fees and the arrears. Followers, archives and nodes that catch up execute it without the orphans. It may hold `max_batch` payments or 20,000, whichever is more, and rations do not apply.

An entry that waits keeps its sender's later entries waiting, and a transaction also its sponsor's. Anyone can name an account in a transaction, so one that the account has not authorized keeps nobody waiting.

An entry stops waiting for money once no orphan is missing and no waiting entry would pay its sender, or 30 s before it expires. It then gets its ordinary result, but only in a batch in which nothing else could end as it did. A transaction has no failed result, so it is left out, as is one whose signers the account has since replaced. It can be sent again until it expires.

### Fees

A replay's batch charges the fees under which its orphans were made, and pays them to that fee account. It has one set of fees, so a change among the orphans ends a batch. The fees must be in force, or have been in force or fallen due within three hours. Otherwise those in force apply.

An entry pays the opening fee that it had paid even if a deposit has since opened the account, since the fee account may have spent that fee. That needs a payee that is no exit, has never sent a payment, and got its account after a *census* of the last three hours. So an orphan can't charge for opening an old account.

A census is an instalment that only has the ledger note how many accounts it has. On a chain that has ever had an opening fee, or has enacted one, it must come before a new fork's first deposit or change of rules, until the orphans expire. Before that only a payment can open an account, and it pays the fee itself.
### The pause's allowance

It is 12 s, and what the carry has left of [its own](../docs/protocol.md#when-the-carry-cant-finish). Each batch of the pause uses its time, up to 2.5 s, or 1 s while the chain's time stands still, and each higher orphan that is named uses 1 s. Each entry that pays earns 50 µs back, so a holder that supplies 20,000 a second needs none.

The allowance bounds [a hostile old set](../docs/promises.md#a-hostile-old-set), which can certify orphans without end. Once it is spent, a higher orphan starts no pause, and is named at most every ten batches. The entries that are then still owed fail only if they are not covered, since that set could otherwise fail any pending payment.

Outside a pause, instalments take at most every second turn. Honest owners and proposers then keep the rivals of waiting entries out of their batches, and their senders' new orders too. Voters refuse nothing.

### Holes

An orphan that does not come is a *hole*. An instalment may pass it only after the silence. The nonce payments behind it then enter if they can end as they did. Orders and transactions have no nonce to keep their sequence, so they wait for five minutes, or until one of their sender's, no earlier in the sequence, is 30 s from its expiry. Five minutes after the last orphan came, an entry also stops waiting for the hole's money, so a voter that has that orphan then takes no instalment which passes it. A hole that comes later is still read.

An instalment lets 262,144 entries wait, since a hostile old set can make any number. Beyond that it goes on with later orphans, and nodes read the earlier ones again every 15 s.

### Before a holder is heard

A payer may send a revoked payment again before any holder returns. If its money was revoked too, it looks like an overdraft. For five minutes after a reset, a node that has not heard from the old set, or that lacks its orphans, therefore keeps an uncovered order from before the reset pending. A nonce payment can't wait like that, since it has no date and looks just like a new overdraft.

### Before protocol 8 is on

A ledger on protocol 7 has no arrears. Upgraded proposers then use the same function to make ordinary batches, in every second turn. There is no pause, the fees are those in force, and an entry that had failed goes last and pays if it is covered. So [switch protocol 8 on](../docs/upgrading.md#a-rolling-upgrade) soon after the roll.
