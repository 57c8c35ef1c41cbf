# The old wallets' stories, under the new calls

The last rewrite of the wallets deleted 75 tests, and four bugs came back. So before [this one](thin-wallet.md) deleted the Go wallet's tests, we listed every story of a bug that names a wallet, a payroll, a book or a cancel, and sorted it by its title into a kind. Each kind has tests that tell it under the new calls, or can no longer be told. **A kind's tests tell its variants, and not each story word for word.** The names are those of files in [bugs](bugs), or of a tester's script. 98 more are about nodes, the anchor or programs that only read, and keep their tests.

The deleted tests ran on a toy node. The new ones run on the node's real handlers, and end by handing the validators every transaction that was ever sent, before they count the payee's money.

## A repeat, a second device or a lost book paid again

The wallet keeps nothing, so every call is a second device. The money is right through lost answers, expiry, a forgetful table, pruning and resets.

Tests: `TestAnOrderPaysOnce`, `TestAnOrderHasOneSetOfTerms`, `TestRacingWalletsPayEachDebtOnce`.

Stories: cut-off-node-defeats-hold-rule, failed-recall-is-never-retried, first-wallet-on-orders, forgotten-order-has-no-proof-that-it-lapsed, hold-rule-blind-during-reset, known-3-two-books-one-payment, known-5-pruned-history-pays-twice, known-6-book-lost-after-sending, known-9-pruned-order-stays-open, lapsed-order-pays-twice, one-payment-two-orders, payment-waits-at-a-silent-node, repeat-at-a-lone-node, resent-order-is-not-compared, slow-node-hides-waiting-payment, ts-hold-rule-blind-during-reset, ts-old-fork-node-defeats-hold-rule.

## An ID paid again with another date

The ledger refuses it, also while the first is on its way. It pays again once its stamp is forgotten, or if an earlier release paid the first.

Tests: `TestAnIDHasOneDate`; `TestOpenAnIDPaysAgainWithAnotherDate`, `TestOpenAnEarlierReleasesDatedOrderTakesNoID`.

Stories: alias-on-its-way-pays-too, anchor-outage-skips-check-of-dates, cancel-skips-check-of-dates, cancel-with-wrong-date-is-saved, fresh-dated-order-pays-again-undated, id-pays-again-with-a-near-date, id-pays-again-without-its-date, paths-past-the-check-of-dates, three-gaps-in-the-check-of-dates.

## Two spellings were two orders

Only the plain spelling is ever signed. What an early release signed in another is imported by [the migration](migration.md) if a book shows it, and an old payroll is also looked for as given and in NFD. Without the book such a single order still pays again, as it did not always before.

Tests: "in every spelling" in `TestAnOrderPaysOnce`, `TestWhatAnEarlierReleaseDidHolds`, `TestFormat5sSpellingIsImportedAsThePlainID`; `TestOpenOnlyABookShowsAnEarlySpelling`.

Stories: accented-cancel-waits-while-payment-wins, accented-name-pays-twice, cancel-by-book-misses-plain-spelling, cancel-by-book-skips-given-spelling, cut-cancel-forgets-plain-spelling, id-with-a-space, last-release-pays-beside-plain-spelling, last-releases-cancel-of-nfd-payroll-binds-nothing, moved-row-forgets-its-past, nfd-cancel-locks-nonce-payroll, nfd-misses-old-nfc, nfd-payroll-cancel-waits, padded-name-comes-back, payroll-cancel-skips-given-spelling, pruned-forward-passes-for-payment, repeat-sends-cancelled-old-spelling, resume-pays-old-spelling-again, row-cancel-misses-plain-spelling, row-cancel-misses-tied-spelling, run-ignores-own-cancel-in-other-spelling, stop-hides-payroll-paid-in-other-spelling, ts-accented-payroll-blocks-undated-orders, ts-padded-name-comes-back, ts-padded-payroll-blocks-undated-orders, ts-repeat-sends-cancelled-old-spelling, ts-store-forgets-its-padded-payroll, two-spellings-cancel-each-other, waived-book-pays-beside-nfd-payroll, waived-cancel-misses-nfd-payroll.

## A slip in an ID made another order

Near misses of a made ID are refused, and so is text that is not UTF-8. An own ID that starts with `auto-` and a digit now needs a date.

Tests: `TestAMistypedMadeIDIsRefused`, `TestABadOrderIsRefusedBeforeAnyCall`, `TestSharedVectors`.

Stories: auto-key-cannot-pay, ids-not-utf8-collide, mistyped-made-up-id-cancels-nothing, mistyped-made-up-id-pays-again, own-id-taken-for-made-up, paymany-name-not-utf8-pays-again, stump-of-made-up-id-pays-again.

## A cancelled order paid

A cancel is reported only on a final record, which keeps every signing out.

Tests: `TestACancelIsAFactOfTheLedger`.

Stories: void-expires-before-its-payment.

## A payroll's cancel or its report was wrong

One record says which steps have paid, and no later call changes it.

Tests: `TestOneCancelEndsAPayroll`, `TestAPayrollPaysEachRowOnce`, `TestRowsThatWaitOutAHaltLoseToTheirCancel`.

Stories: cancel-ahead-releases-stopped-payroll, cancel-calls-paid-rows-cancelled, cancel-elsewhere-stops-another-payroll, known-4-cancel-releases-rows, late-payroll-cancel-exits-0, resumed-payroll-says-it-paid-nobody, ts-known-4-later-payment-releases-cancelled.

## A changed row paid beside the first

The first step fixes the whole sheet's terms. A correction is a cancel and a new payroll of the unpaid rows.

Tests: `TestAPayrollHasOneSheet`, `TestTheRestOfACorrectedPayrollPaysOnce`, `TestADoubtfulPayrollSignsNothing`.

Stories: committed-row-is-changed-unasked, corrected-row-pays-beside-running-payroll, cut-off-node-hides-a-changed-row, empty-sheet-takes-payroll-over, paymany-pays-duplicate-rows, removed-row-pays-after-changed-sheet, row-in-flight-is-changed-elsewhere, two-runs-changed-row.

## Money or a fee was short

An order that lacks money stays open, and a payroll's first step reserves its total. Another order can still take the money for its fees, and it then waits.

Tests: `TestAnOrderThatLacksMoneyStaysOpen`, `TestAPayrollPaysEachRowOnce`, `TestAFirstWithdrawalThatLacksTheOpeningFeeKeepsItsID`, `TestARepairedFeeIsNotCounted`.

Stories: accented-payroll-runs-short, advised-withdrawal-uses-up-its-id, balance-check-ignores-open-orders, balance-check-ignores-other-books, balance-check-misses-waiting-orders, first-withdrawal-costs-more, known-10-undone-account-never-closes, own-seal-makes-balance-short, padded-cancel-costs-two-fees, payroll-over-balance, repaired-fee-blocks-payrolls, reseals-exceed-the-preview, third-change-blocks-payrolls, withdraw-repeat-hides-outcome.

## A wrong clock misled a wallet

No `since` comes from a clock, and a cancel never sends a payment.

Tests: `TestTheNodesClocksCount`.

Stories: clock-after-sleep, clock-readings, fast-clock-payroll-cancel-fails, fast-proxy-clock-cancel-sends-payment, slow-clock-cancel-rests-on-old-stop, ts-fast-proxy-clock-cancel-sends-payment.

## A slow or bad node or link held a call up

One working node is enough. A step can't shrink, so a gateway that takes under 150 KB now gives an error where posts used to shrink.

Tests: `TestOneBadNodeCostsOnlyTime`, `TestOneWorkingNodeServesShortCallsWithTheDefaultWitnesses`, "over an uplink" in `TestAPayrollPaysEachRowOnce`, `TestAPayrollKeepsToAGatewaysLimitOnBodies`, `TestAPayrollThatAResetCarriedIsFinishedWithFewHeaders`.

Stories: archive-restart-ends-calls, dripping-node, dripping-node-blocks-short-calls, known-15-calls-wait, offline-start-needs-two-nodes, payroll-never-leaves-slow-uplink, payroll-starves-after-reset, payroll-stuck-behind-body-limit, repeat-gives-up-before-posting, ts-liar-spoils-rival, ts-payroll-needs-every-node.

## An earlier release's payment or cancel was missed, or taken for another's

The wallet compares nothing with plain payments. A dated order shares their record, and all else fails with `ErrMigrate` or `ErrOld` until a migration has imported it. Once a key has a lasting order, no earlier release can pay from it.

Tests: `TestWhatAnEarlierReleaseDidHolds`, `TestNoDebtOfAnyReleasePaysAgain`, and those of `internal/migrate`.

Stories: adopted-order-called-paid-unsaved, cancel-by-nonce-binds-nobody, cancel-by-nonce-binds-only-its-book, cancel-of-nonce-drop-sends-no-void, chosen-nonce-skips-the-payroll-guard, converting-command-binds-no-cancel, former-cancel-delays-committed-payments, former-duplicate-pays-twice, held-since-covers-a-whole-second, known-1-held-skip-takes-another-month, last-release-calls-paid-payroll-cancelled, new-id-passes-for-an-old-payment, nonces-name-no-order, old-book-hides-settled-payment, old-wallet-cancel-of-dropped-row-ignored, old-wallet-ignores-new-book, pending-wait-converts-the-key, pending-wait-pays-old-order-twice, pending-wait-stalls-on-old-orders, preview-calls-undecided-another-debt, proof-leaves-out-the-conversion, recall-skips-three-cases, recorded-row-ignores-last-releases-cancel, resume-cancels-former-payroll, resumed-former-payroll-is-called-cancelled, skip-hangs-behind-forgotten-payment, skip-of-waiting-payment-hangs, skipped-payment-holds-no-other, ts-leaves-former-cancels-unbound, ts-upgrade-repays-open-payroll, ts-upgraded-book-holds-nothing, unsealed-row-pays-beside-its-correction, upgraded-book-holds-nothing.

## A gap before a revoked payment locked a key out

The rewrite lost this, and two of the stories' scripts showed it. Now the Go wallet closes the gap again, in a migration and before a key's first order. TypeScript's waits until the revoked payments expire.

Tests: `TestAWalletClosesTheGapBeforeARevokedPayment`.

Stories: blocked-payment-locks-wallet-out, conversion-ends-blocked-payments, first-nonce-gap-locks-wallet-out, long-gap-locks-wallet-out.

## A debt was paid by hand and as a row

**The library no longer doubts this.** Two names are two debts. The command line warns of a row that is like one of the key's latest payments, or like a single order in its record.

Tests: `TestAPayrollPaysOnlyWhatIsMeant`; `TestOpenADebtWithTwoNamesPaysTwice`.

Stories: answer-covers-later-repeats, known-2-scripted-answer-pays-twice, known-7-debts-matched-by-terms, known-7d-forgotten-order-repaid, monthly-script-pays-a-wage-paid-by-hand, own-payment-hides-anothers, resume-sends-row-paid-by-hand, resumed-payroll-ignores-other-device, revived-payroll-is-not-doubted, second-device-repays-an-invoice, silent-node-hides-hand-payment, ts-payroll-ignores-own-book.

## A command misread its file, or lost an outcome

These are the command line's, which [keeps their tests](migration.md).

Tests: Those of `internal/cli`.

Stories: doubled-comma-pays-wrong-column, known-8a-unquoted-1200-pays-1, last-releases-cut-command-pays-again, mistyped-address-is-paid, mistyped-payee-paid, outcomes-file-pays-again, paid-order-says-nothing-was-sent, pasted-advice-pays-twice, pay-exits-0-at-committed, piped-outcome-swallows-next-payment, repeat-after-crash-pays-twice, stray-comma-pays-the-wrong-column, two-address-columns-pays-the-wrong-one, unwritable-outcomes-blocks-wallet, unwritten-outcome-counts-as-told, wrapped-header-is-refused.

## An example said something false

These are the examples', and are tested with them.

Tests: Those of `clients/typescript` and `examples`.

Stories: browser-may-evict-the-book, example-wallet-cuts-a-long-name, example-wallet-keeps-old-words, example-wallet-says-false-things, example-wallet-says-what-it-does-not-know, known-8b-pay-mjs-reports-old-payment, page-calls-a-cancel-paid, page-calls-final-payment-undone, page-leaves-out-fee-and-orders, page-says-committed-after-a-reset, page-says-gave-up, page-says-unknown-may-still-pay, page-stuck-behind-frozen-node, second-click-cancels, slow-start-keeps-example-shut, ts-resume-throws-plain-error, two-tabs-enter-one-order, two-tabs-time-out-on-a-busy-machine.

## A row's own cancel, or the undoing of a cancel, went wrong

These can no longer be told. A row has no cancel of its own, and no cancel can be undone.

Stories: cancel-waits-for-anchor-in-ended-round, cancelled-duplicate-takes-the-real-row, cancelled-row-pays-as-its-twin, cancelled-row-pays-at-next-run, cancelled-row-stops-whole-payroll, dropped-row-forgets-its-cancel, repeated-cancel-rests-on-an-old-stop, repeated-cancel-sends-no-void, resume-swallows-cancel, resumed-row-is-called-cancelled, resumed-rows-are-called-cancelled, row-cancel-misses-unanchored-seal, row-cancel-rests-on-old-stop, stale-stop-cancels-revived-payroll, waiting-run-undoes-later-cancel.

## A book, a waiver, a seal or a nonce was wrong

These can no longer be told. There is no book to hold, count or waive, and a payroll has no series, round or row key. One thing is left: a new payroll of a migrated key gets `ErrOld` if its name shares 20 bits with an old one, and then needs another name.

Stories: cancel-releases-revoked-payment, cancel-waits-in-silence, committed-payroll-stalls, cut-off-node-keeps-a-gap-open, failed-cancel-lifts-payroll-guard, go-own-void-holds-new-orders, killed-command-blocks-undated-orders, known-17-costs-that-grow, many-dated-orders-block-undated-ones, node-splits-table-for-minutes, own-expired-payment-holds, own-stop-passes-for-a-cancel, payroll-names-collide, pending-calls-a-paid-order-not-paid, pending-calls-overtaken-row-not-paid, pending-drops-row-cancel-on-old-stop, pending-shows-replaced-as-committed, pruned-namesake-passes-for-the-payroll, pruned-stop-of-an-unsealed-namesake, refused-payroll-loses-its-guard, reset-then-pruning-holds-intact-book, row-passes-for-a-pruned-one, rows-with-one-key, short-calls-never-fill-a-gap, sign-returns-unsigned-payment, slow-anchor-holds-intact-book, ts-lagging-node-holds-intact-book, ts-own-payments-count-as-unseen, ts-own-void-holds-new-orders, ts-payroll-blocks-undated-orders, ts-remembers-payments-it-never-saw, ts-reset-then-pruning-holds-intact-book, ts-shelved-book-keeps-false-marks, ts-sign-says-cancelled-but-it-paid, ts-waiting-payments-forgotten-for-good, two-stopped-payrolls-block-each-other, undated-after-large-payroll, void-above-holds-intact-book, waive-forgets-payments-made-meanwhile, waive-forgets-payments-that-nodes-show, waive-ignores-a-silent-archive, waived-book-cancels-dead-round, waived-book-misses-rows-on-their-way, waived-book-pays-in-dead-round, waived-book-pays-retried-row-again, waived-row-cancel-binds-nobody, waiver-hides-later-payments, waiver-repays-an-order-in-the-book.
