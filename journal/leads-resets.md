# More leads on resets, and their limits

Testers and reviewers, all models, left these. Only those that name a test or a figure were run.

## Leads

| Lead | Verdict |
|---|---|
| A failed nonce payment takes a deposit, a fall of the fee, or a new payment's money. | [It yields](failed-nonce-payments.md), whatever brought the money. Only deposits and payments were run. |
| A new order spends what a withheld one needs. | [Mended](bugs/new-order-spends-withheld-money.md) |
| The batch that ends a carry is unguarded. | [Mended](bugs/carry-end-lets-rival-past.md), [twice](bugs/power-cut-forgets-owed-payments.md) |
| A payment failed on one fork and paid on the next. | [Mended](bugs/revived-payment-yields-after-second-reset.md) |
| Orphans with no source count as read. | [Mended](bugs/holder-restart-frees-failed-payment.md) |
| Streams miss late orphans, or give a revoked block the new fee. | Both [were](bugs/stream-misses-late-orphans.md) [real](bugs/revoked-block-gets-the-new-fee.md). |
| A change of fees fails a revoked payment. | [Open](bugs/changed-fee-fails-revoked-payment.md) |
| A revoked conversion expires before its orders. | [Mended](bugs/expired-conversion-strands-its-orders.md) |
| Orphans' numbers are compared across forks. | No bug by itself. The sort is stable, so each fork keeps its sequence, and a note from another fork can only add a wait. |
| A revoked deposit keeps its orphan for good. | No bug. History dates a batch of movements an hour on. |
| A node that starts after a restore is ready below a final height. | No bug. Any node's final height may trail the anchor's. |
| Restarted validators have no link to a holder. A proposer's failed batch trickles the fallback. | Mended earlier: [nodes serve what they read](bugs/restarts-lose-guard-of-blocked-payment.md), and [any proposer names orphans](bugs/holders-trickle-the-fallback.md). |
| Only linked peers count as custodians, so a download of over 95 s on a thin graph may bring a renewal. | No bug: relayed statuses count too. `TestASlowHonestDownloadRevokesNoReceipt` has the case. |
| A failed order that only a revived payment covers is not withheld. | [Mended](bugs/revived-payment-funds-failed-order.md) |
| A holder of only the earlier orphans returns first, so a failed payment is decided at once. | Real, by reading, and in the known issues. Nodes [can't learn that no more is owed](bugs/resent-payment-fails-before-its-holder.md). |
| Two passes leave two yields unexcused, above 21,845 picks. | Possible, if four failed payments fund one another in turn. It was not run. The known issues have the limit of 20,000 waiting payments. |
| Each validator fetches its own copy from a slow holder. | True: each waits a second for a peer to have it, and then asks the holder. That [no longer frees a failed payment](bugs/slow-holder-frees-failed-payment.md). |
| A payer's voids wait behind its withheld order. | As designed, since a void pays a fee from the same money. So do its other orders, so none passes the void. |
| A needed holder says `may_stop`. A paid rival makes voters refuse a yield. | Both [were](bugs/holder-may-stop-as-a-reading-ends.md) [real](bugs/paid-rival-makes-voters-refuse-a-yield.md). |
| A lowered fee fails the fee account's revoked payment. | It now [waits for new fees](bugs/deposit-first-takes-opening-fee.md). Only a missing opening fee was run. |
| An order is `given_up` as a carry ends. Posts went unanswered for 5 s under ballast. | Not traced. |

## A fallback with an escrow

`bench/scenarios/reset-fallback-escrow.toml` was cut to 540,000 revoked payments, with all processes on four cores. The replay ended 13.8 and 14.4 s after the holders' start, and 13.6 s in one run with no escrow. Another run with the escrow took 50.3 s, while six packages' tests shared those cores, and kept no logs. So the gap did not show at this size, and the entry has left the known issues. The full size was not run.

## A returning site on starved cores

The script for [holders that trickle the fallback](bugs/holders-trickle-the-fallback.md) missed its bound in one of five runs: a new payment waited 70 s, against 66. The other runs waited 9, 46, 57 and 70 s, within theirs. The machine's load average was over 100 when read during the miss and the 46 s. In the slow runs, 20 or more blocks of 1,000 to 2,250 payments came before a large one. The cause was not traced, and a run beside an earlier build did not finish.

## Left open

- **No proof that an old order lapsed.** [One patch](alternatives/forgotten-spans-of-any-age.patch) keeps 512 spans whatever their age, which would give a quiet chain three weeks. It ends nothing on a busy chain or after a restart. It also broke a test that relies on a day's wait to make the table forget, and was not landed.
- **Keys with no account, past both limits.** A filter of fixed size was weighed again. Voters' false matches differ, so they would refuse honest batches until they gave up every guard. For proposers alone it would not stop a liar. Nothing was built.
- **Small full batches.** An honest fork whose `max_batch` was lowered looks the same. A fix must read all orphans at once, and share each batch with other senders. That was not tried.
- **Liars that vote nil, and false company.** Nothing new was tried. Each design in [their](bugs/nil-voters-put-off-a-renewal.md) [files](bugs/late-orphans-hold-payments-up.md) that could work needs a new message.

## The limits

| Limit | Verdict |
|---|---|
| A snapshot with its memory | Moved among the open bugs, since a signer on another machine would end it. Doubting the record after a pause would not, as a snapshot restores the clocks too. |
| A resent payment fails before its holder returns | Moved too, since a resend could show its old receipt. |
| A batch is final and gone | It stands. A way out of the halt must undo a final block, against promise 2. None was built. |
| Clocks jump ahead together | It stands. Running nodes could bound the pace, but would then refuse slow clocks that are put right. |
| Clocks fall back before a cold set | It stands. Waiting would only raise the 20 s, at the price of a hostile old set's hold. |
| Slow voters | It stands, since giving the orphans up revokes an honest set's receipts. |
| Over 5 s after a reboot | It stands, since the disk may be an old copy. |
