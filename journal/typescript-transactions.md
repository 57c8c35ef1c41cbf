# The TypeScript wallet on transactions

**The problem.** The wallet built names, cancels and payrolls out of plain payments, with a book, counts, guessed dates and seals. `src` had 7,466 lines at `3a79a525`, an ID could still pay twice under another date, and a payroll of 100,000 rows took 12 s.

**The decision.** It runs the Go wallet's loop: look at one proof, judge, sign and send. `src` has 5,497 lines. Paying takes 889 of them (`order`, `look`, `errand`, `sending`, `payroll` and `wallet`), and 1,068 with a transaction's bytes, which Go keeps in `tx`. The first example's import fell from 74 to 57 KB.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a call waits | The node holds the post, and answers with the proof. In a browser at most three calls are held at a node. The others are posted at once, and wait for a turn. | Polling, as before: it costs a call every 100 ms. Holding every call: a browser has six connections to a node, so looks would queue behind waits and pass for silence. Neither was timed. |
| Lack of money | `NoFunds` is a kind of `Unsettled`, and has the key. | A `Refusal`: the manual says that nothing can pay after one, and a node may keep the bytes for 20 minutes. |
| `cancel("my key")` | A `TypeError`, unless the ID is made. | Taking it as undated. The old book supplied the date, so an unchanged program would hear "cancelled" of an order that had paid two days before. |
| Old books | `exportBook` puts all four formats in one file for `kestrel wallet migrate`. | A migration in the library: it would be a second copy of the code that counts a key's past. |
| Ed25519 | WebCrypto signs, and its yes counts for a check. Its no goes to the library that follows ZIP-215. So all checks of proofs are asynchronous. | Only WebCrypto: it refuses some signatures that validators accept. |
| The page's list of orders | The example keeps it, in 80 lines. It sends for 20 minutes, and then only looks. | Keeping a book in the library for display, which is how the last one began. |
| A payroll's balance | The final one from the look, or the committed one if that falls short. | Only the committed one: a second run would be refused because the first had reserved the total. The ledger reserves or refuses the total anyway, so only fees can run out half way. |

## Speed

[The manual](../docs/api-timings.md#wallets) has today's figures and the command. The wallet before, on the same chain at 100 ms a block, in alternate runs:

| Seconds, for 100,000 rows | Plain payments | Transactions |
|---|--:|--:|
| Until final | 11.2 to 12.5 | 1.6 to 1.9 |
| A repeat | 5.4 to 6.2 | 1.1 to 1.3 |
| To new accounts | 15.0 to 17.4 | 7.0 to 9.2 |
| The statement | 6.9 to 7.7 | 7.3 to 8.6 |

These runs posted all 100 steps at once. The wallet has since kept at most 64 waiting, as Go's does, because a validator drops more from a follower for 2 s. That adds one wait for finality to such a payroll, and was not timed.

One payment takes one block, and 14 ms of CPU with Node's start.

The first version spent 2.0 of its 2.6 s before its first post. These are from one traced run before and one after, on three busy cores, so they show only where the time was:

| Step | Before | After | What changed |
|---|--:|--:|---|
| Read, sort and encode | 0.98 s | 0.67 s | A checksum is compared bit by bit, and not spelled out. Hex goes straight into the step. |
| From the look to the first post | 1.04 s | 0.51 s | The question of which payees have accounts keeps no tally for each address, and asks three parts at once. No row is copied for it. |
| Post, and wait for final | 0.54 s | 0.46 s | Nothing |

Two gaps are left. New payees take a curve multiplication each, to catch an address that no seed gives. That is probably most of their extra 6 s, though it was not profiled, and the default ration holds such a payroll for longer. The statement still misses its 5 s, since one thread hashes every row, and it is no faster than it was.

## What went wrong on the way

- **A node could call a paid order cancelled.** The reader of a transaction gave up at an operation that it did not know, before it checked the step against the envelope, and kept the cancel that it had read. A tester, which was a model, found that by reading, before it landed. "a step that is not its envelope's is not believed" holds it.
- **Only an archive could pay an old dated order.** The other nodes failed at the look, so they never got the signed bytes, and two refusals for lack of money could never agree. The first seed found it. They now get what was signed.
- **Released payees could not scan a batch that had a transaction.** `/body` had gained the transactions' bytes, and the TypeScript reader refuses a longer answer. `TestOneNodeCannotHideAPaymentFromAPage` failed once Go paid by transactions. The route now adds them only on request.
- With the nonce's new flags taken out of the count, an account with only cancels or holds would have seemed to add up, and a lone node could have hidden an equal deposit. Such an account is now checked against the batches.

## The old stories

These are all the files in `bugs/` that name TypeScript, a browser or the example page. The titles in quotes are stories of `TestTheWalletsStories`, which plays the real library against a model of the ledger in virtual time. It then posts every transaction again, and checks what was paid. Of nine checks that were taken out of the wallet in turn, the stories caught seven, and two were added for the others.

| What went wrong | Files | Now |
|---|---|---|
| An ID in two spellings, or with a slip | [auto-key-cannot-pay](bugs/auto-key-cannot-pay.md), [id-with-a-space](bugs/id-with-a-space.md), [stump-of-made-up-id-pays-again](bugs/stump-of-made-up-id-pays-again.md) | "every spelling of a key is one order", "a made ID with a slip is refused", `TestTheSharedVectorsOfWallets` |
| An ID under another date, or none | [id-pays-again-without-its-date](bugs/id-pays-again-without-its-date.md), [paths-past-the-check-of-dates](bugs/paths-past-the-check-of-dates.md), [cancel-with-wrong-date-is-saved](bugs/cancel-with-wrong-date-is-saved.md) | "a key that paid with a date is refused without", "…with no date is refused with one", "so is one whose first date is only committed, or reverted, or on its way", "a cancel with a wrong date does not pass for the right one" |
| A second device, or a lost book, pays what another has sent | [failed-recall-is-never-retried](bugs/failed-recall-is-never-retried.md), [payment-waits-at-a-silent-node](bugs/payment-waits-at-a-silent-node.md), [repeat-at-a-lone-node](bugs/repeat-at-a-lone-node.md), [resent-order-is-not-compared](bugs/resent-order-is-not-compared.md), [known-3-two-books-one-payment](bugs/known-3-two-books-one-payment.md), [ts-hold-rule-blind-during-reset](bugs/ts-hold-rule-blind-during-reset.md), [ts-old-fork-node-defeats-hold-rule](bugs/ts-old-fork-node-defeats-hold-rule.md), [browser-may-evict-the-book](bugs/browser-may-evict-the-book.md) | Each with all three kinds of order: "a new device does not pay again what only a node that is down holds", "nor what a reset has revoked", "nor what a reset is about to carry", "devices that race"; the seeds |
| An order is called unpaid or cancelled, and has paid | [pending-calls-a-paid-order-not-paid](bugs/pending-calls-a-paid-order-not-paid.md), [pending-calls-overtaken-row-not-paid](bugs/pending-calls-overtaken-row-not-paid.md), [ts-sign-says-cancelled-but-it-paid](bugs/ts-sign-says-cancelled-but-it-paid.md) | "a node that is left behind does not make a paid order unpaid", "an order whose cancel has not ended is not called cancelled", "a cancel is not over while a reset can undo it" |
| A cancelled order pays | [ts-known-4-later-payment-releases-cancelled](bugs/ts-known-4-later-payment-releases-cancelled.md), [ts-fast-proxy-clock-cancel-sends-payment](bugs/ts-fast-proxy-clock-cancel-sends-payment.md), [repeat-sends-cancelled-old-spelling](bugs/repeat-sends-cancelled-old-spelling.md), [ts-repeat-sends-cancelled-old-spelling](bugs/ts-repeat-sends-cancelled-old-spelling.md) | "a cancel beats a transaction that no node has, for every device, and sends no other order", "a fast proxy's clock makes no cancel send its payment" |
| A wallet that counts its payments is blocked | [many-dated-orders-block-undated-ones](bugs/many-dated-orders-block-undated-ones.md), [node-splits-table-for-minutes](bugs/node-splits-table-for-minutes.md), [own-expired-payment-holds](bugs/own-expired-payment-holds.md), [slow-anchor-holds-intact-book](bugs/slow-anchor-holds-intact-book.md), [ts-lagging-node-holds-intact-book](bugs/ts-lagging-node-holds-intact-book.md), [ts-own-payments-count-as-unseen](bugs/ts-own-payments-count-as-unseen.md), [ts-own-void-holds-new-orders](bugs/ts-own-void-holds-new-orders.md), [ts-reset-then-pruning-holds-intact-book](bugs/ts-reset-then-pruning-holds-intact-book.md), [ts-waiting-payments-forgotten-for-good](bugs/ts-waiting-payments-forgotten-for-good.md), [ts-accented-payroll-blocks-undated-orders](bugs/ts-accented-payroll-blocks-undated-orders.md), [ts-padded-payroll-blocks-undated-orders](bugs/ts-padded-payroll-blocks-undated-orders.md), [ts-payroll-blocks-undated-orders](bugs/ts-payroll-blocks-undated-orders.md), [undated-after-large-payroll](bugs/undated-after-large-payroll.md), [known-17-costs-that-grow](bugs/known-17-costs-that-grow.md) | "a lasting order needs no history, however many dated ones came before", "a payroll pays once, … with no history", which pays an undated order afterwards |
| A waiver lets an order pay again | [waive-forgets-payments-that-nodes-show](bugs/waive-forgets-payments-that-nodes-show.md), [waive-ignores-a-silent-archive](bugs/waive-ignores-a-silent-archive.md), [waived-book-pays-retried-row-again](bugs/waived-book-pays-retried-row-again.md), [waiver-hides-later-payments](bugs/waiver-hides-later-payments.md), [waiver-repays-an-order-in-the-book](bugs/waiver-repays-an-order-in-the-book.md) | There is no waiver. "a dated order whose terms are pruned is neither paid again nor called paid" |
| A payment by nonce is matched to the wrong order, or to none | [one-payment-two-orders](bugs/one-payment-two-orders.md), [skipped-payment-holds-no-other](bugs/skipped-payment-holds-no-other.md), [ts-misses-salt-of-given-spelling](bugs/ts-misses-salt-of-given-spelling.md), [old-book-hides-settled-payment](bugs/old-book-hides-settled-payment.md), [ts-upgraded-book-holds-nothing](bugs/ts-upgraded-book-holds-nothing.md), [ts-shelved-book-keeps-false-marks](bugs/ts-shelved-book-keeps-false-marks.md), [ts-remembers-payments-it-never-saw](bugs/ts-remembers-payments-it-never-saw.md) | The wallet matches nothing: "a key that pays by nonce signs nothing", "a plain payment that beats a key's first lasting order keeps that out". The migration reads the export: "a book of version 3 is exported whole", "so are its shelved orders …, but not what it only settled or forwarded" |
| An old book's cancel or payroll binds no other device | [cancel-by-nonce-binds-only-its-book](bugs/cancel-by-nonce-binds-only-its-book.md), [ts-leaves-former-cancels-unbound](bugs/ts-leaves-former-cancels-unbound.md), [last-releases-cancel-of-nfd-payroll-binds-nothing](bugs/last-releases-cancel-of-nfd-payroll-binds-nothing.md), [recorded-row-ignores-last-releases-cancel](bugs/recorded-row-ignores-last-releases-cancel.md), [resume-cancels-former-payroll](bugs/resume-cancels-former-payroll.md), [ts-padded-name-comes-back](bugs/ts-padded-name-comes-back.md), [ts-store-forgets-its-padded-payroll](bugs/ts-store-forgets-its-padded-payroll.md), [ts-upgrade-repays-open-payroll](bugs/ts-upgrade-repays-open-payroll.md) | `TestNoDebtOfTheLastReleasePaysAgain`, with that release's own client; "a key with a past makes only dated orders until it has migrated", "a node from before the migration … nor lets an old payroll pay". "an old payroll whose name was signed as it was given does not pay again". Given in another spelling than it had then, it is a second ID |
| A gap among revoked nonces locks a wallet out | [blocked-payment-locks-wallet-out](bugs/blocked-payment-locks-wallet-out.md), [first-nonce-gap-locks-wallet-out](bugs/first-nonce-gap-locks-wallet-out.md), [long-gap-locks-wallet-out](bugs/long-gap-locks-wallet-out.md), [short-calls-never-fill-a-gap](bugs/short-calls-never-fill-a-gap.md) | The wallet no longer converts a key. `kestrel wallet migrate` does, and has these stories |
| A changed row pays beside the first | [committed-row-is-changed-unasked](bugs/committed-row-is-changed-unasked.md), [corrected-row-pays-beside-running-payroll](bugs/corrected-row-pays-beside-running-payroll.md), [cut-off-node-hides-a-changed-row](bugs/cut-off-node-hides-a-changed-row.md), [removed-row-pays-after-changed-sheet](bugs/removed-row-pays-after-changed-sheet.md), [row-in-flight-is-changed-elsewhere](bugs/row-in-flight-is-changed-elsewhere.md), [two-runs-changed-row](bugs/two-runs-changed-row.md), [ts-pays-a-kept-twin-again](bugs/ts-pays-a-kept-twin-again.md), [empty-sheet-takes-payroll-over](bugs/empty-sheet-takes-payroll-over.md) | "of two sheets with one name only one pays", "a correction pays each row once", "a correction keeps a row that has paid, and one of two equal rows pays no third time", "like rows and an empty sheet are refused", `TestGoAndTypeScriptFinishEachOthersPayrolls` |
| Rows or payrolls share a short key; a seal runs out; a cancel is undone | [payroll-names-collide](bugs/payroll-names-collide.md), [pruned-namesake-passes-for-the-payroll](bugs/pruned-namesake-passes-for-the-payroll.md), [pruned-stop-of-an-unsealed-namesake](bugs/pruned-stop-of-an-unsealed-namesake.md), [row-passes-for-a-pruned-one](bugs/row-passes-for-a-pruned-one.md), [rows-with-one-key](bugs/rows-with-one-key.md), [reseals-exceed-the-preview](bugs/reseals-exceed-the-preview.md), [resumed-row-is-called-cancelled](bugs/resumed-row-is-called-cancelled.md), [resumed-rows-are-called-cancelled](bugs/resumed-rows-are-called-cancelled.md), [pending-drops-row-cancel-on-old-stop](bugs/pending-drops-row-cancel-on-old-stop.md) | Rows have no keys, a payroll's has 69 bits, there are no seals, and no cancel can be undone: "a cancel ends the rows that have not paid for good" |
| A payroll is stuck, or outruns the balance | [payroll-never-leaves-slow-uplink](bugs/payroll-never-leaves-slow-uplink.md), [ts-payroll-needs-every-node](bugs/ts-payroll-needs-every-node.md), [payroll-over-balance](bugs/payroll-over-balance.md), [payroll-starves-after-reset](bugs/payroll-starves-after-reset.md) | "a payroll gets through a proxy that takes only short posts", "a payroll needs no node that is down", "a payroll outlasts a reset", "a payroll that the balance does not cover pays no row" |
| A call gives a payment with a false signature, or a plain error after sending | [sign-returns-unsigned-payment](bugs/sign-returns-unsigned-payment.md), [ts-liar-spoils-rival](bugs/ts-liar-spoils-rival.md), [ts-resume-throws-plain-error](bugs/ts-resume-throws-plain-error.md) | No call returns a signed payment. "an order is built, signed and sent apart"; the seeds hold each call that has sent to `Unsettled` |
| **A payroll pays a debt that a single order has paid** | [silent-node-hides-hand-payment](bugs/silent-node-hides-hand-payment.md), [ts-payroll-ignores-own-book](bugs/ts-payroll-ignores-own-book.md) | **This can happen again.** They are two IDs for one debt, which the design leaves to the payer. The manual says so |
| The example page says something false | [example-wallet-cuts-a-long-name](bugs/example-wallet-cuts-a-long-name.md), [example-wallet-keeps-old-words](bugs/example-wallet-keeps-old-words.md), [example-wallet-says-false-things](bugs/example-wallet-says-false-things.md), [example-wallet-says-what-it-does-not-know](bugs/example-wallet-says-what-it-does-not-know.md), [hastened-page-never-saves-its-order](bugs/hastened-page-never-saves-its-order.md), [new-tab-blames-settings](bugs/new-tab-blames-settings.md), [page-calls-final-payment-undone](bugs/page-calls-final-payment-undone.md), [page-leaves-out-fee-and-orders](bugs/page-leaves-out-fee-and-orders.md), [page-says-committed-after-a-reset](bugs/page-says-committed-after-a-reset.md), [page-says-gave-up](bugs/page-says-gave-up.md), [slow-start-keeps-example-shut](bugs/slow-start-keeps-example-shut.md) | `TestTheExample` and the tests of `truth_test.go`, on the new page |
| Clocks, payees, nodes, the anchor's keys, events and history | [blocks-and-outlines-grow-with-a-carry](bugs/blocks-and-outlines-grow-with-a-carry.md), [by-nonce-never-retries](bugs/by-nonce-never-retries.md), [check-skips-members](bugs/check-skips-members.md), [clock-after-sleep](bugs/clock-after-sleep.md), [clock-readings](bugs/clock-readings.md), [dripping-node](bugs/dripping-node.md), [dripping-node-blocks-short-calls](bugs/dripping-node-blocks-short-calls.md), [exchange-stuck-after-800-block-carry](bugs/exchange-stuck-after-800-block-carry.md), [frozen-nodes-block-short-calls](bugs/frozen-nodes-block-short-calls.md), [garbled-answer-passes-for-a-restore](bugs/garbled-answer-passes-for-a-restore.md), [history-calls-reverted-unpaid](bugs/history-calls-reverted-unpaid.md), [history-takes-one-nodes-word](bugs/history-takes-one-nodes-word.md), [listed-server-gets-the-token](bugs/listed-server-gets-the-token.md), [long-carry-makes-proofs-unreadable](bugs/long-carry-makes-proofs-unreadable.md), [long-carry-proof-too-large](bugs/long-carry-proof-too-large.md), [mistyped-payee-paid](bugs/mistyped-payee-paid.md), [one-node-under-two-urls](bugs/one-node-under-two-urls.md), [restore-wedges-running-clients](bugs/restore-wedges-running-clients.md), [retired-key-second-call](bugs/retired-key-second-call.md), [retired-set-commits-in-an-outage](bugs/retired-set-commits-in-an-outage.md), [second-lister-ends-list-early](bugs/second-lister-ends-list-early.md), [short-page-waits-for-frozen-witnesses](bugs/short-page-waits-for-frozen-witnesses.md), [ts-account-trusts-discarded-fork](bugs/ts-account-trusts-discarded-fork.md), [ts-events-hang-on-stalled-node](bugs/ts-events-hang-on-stalled-node.md), [ts-events-lose-stopped-rows](bugs/ts-events-lose-stopped-rows.md), [ts-events-stuck-on-dropped-receipts](bugs/ts-events-stuck-on-dropped-receipts.md), [ts-history-skips-archive](bugs/ts-history-skips-archive.md), [ts-sends-key-in-clear](bugs/ts-sends-key-in-clear.md), [wallet-tests-seen-to-fail](bugs/wallet-tests-seen-to-fail.md) | The tests that they name are kept. `TestTheBookOfOrders` is now `TestTheWalletsStories` |

The deleted tests fall under the same rows:

| Deleted | Its stories are now |
|---|---|
| `model/devices.ts`, the book's stories in `model/cases.ts`, and `model/open.ts` | `model/devices.ts`, each with a lasting, a dated and a made ID. Those of a waiver, a store that fails, and a list that grows can't be told. |
| `model/spelling.ts` | `model/names.ts`. Forwards and guessed dates can't be told. |
| `model/converting.ts` | `model/former.ts`. Holds, salts and the conversion are the migration's. |
| `payroll_test.go`'s sheets, `seals_test.go`, `padded_test.go`, and the payrolls of `node_test.go` | `model/payrolls.ts`, `TestPayrolls` and `onekey_test.go`. Seals, rounds, resumed cancels, dropped rows and rows' keys can't be told. |
