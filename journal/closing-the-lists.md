# Closing the lists

A tester, a model that had written none of the product, ran the old bugs' scripts, tried what no outsider had tried, and accounted for the deleted tests. It then wrote the two fixes below. All verdicts are model-labelled.

## The scripts of old bugs

Testers' scripts are kept outside the project. All 270 ran on `fe381d72`, up to ten at a time on four cores.

Of the 14 that failed at `3a79a525`, twelve passed three times running, and with their trigger left out. Neither of the others showed its bug:

| Script | Why it stops | Its test |
|---|---|---|
| `witness-falls-onto-boot-disk` | Validators have no lasting witness now. | `TestOnlyTheTopOfAMountedVolumeIsApart` |
| `alone-at-the-leader-does-nothing` | It passed once. In three runs the anchor never said that it was stalled. | `TestAWordToSignAloneCountsAtTheMemberThatLed` |

Of the 256 that had passed, 164 passed at once. These are the other 92:

| Scripts | Why they did not pass | Outcome |
|---|---|---|
| `dead-owners-late-run-beats-cancel` | [Cancelled payments paid again.](bugs/resting-chain-hides-a-late-run.md) | Mended, and it passes. |
| `known-2-scripted-answer-pays-twice`, `known-7d-forgotten-order-repaid` | [A payroll paid what a clerk had paid by hand.](bugs/thin-wallet-forgets-payments-by-hand.md) | Mended, and both pass. |
| `payroll-stuck-behind-body-limit` | A step can't shrink, so a gateway must take 150 KB. | Still so, and the error says that. It is an open bug: `TestOpenAPayrollCannotPassAGatewayThatTakesLessThanOneStep`. |
| 22 on summaries, snapshots, pruning and long carries | They await thousands of idle blocks, or a snapshot every few batches. | They pass on a build that never rests and counts snapshots in batches. Two needed a second run, as their set-up had timed out. |
| `exit-statement-drops-rows` | It reads a field that a transaction's outcome lacks. | It passes with the new field. |
| `leavers-stop-in-mid-carry`, and two on a stalled index | Starved cores | They pass unchanged, two at a time. |
| `slow-joiners-stop-blocks`, `holders-trickle-the-fallback`, and three of overload | The same | They pass unchanged, one at a time. |
| `small-post-storm` | Alone, it still failed once: 7 calls of 146 did not show a ready node, and it allows 5. | It then passed twice, with 0 and 1, in turns with `3a79a525`, which had 0 and 0. The failure was not traced. |
| `restore-brings-removed-key-back` | Its rig takes the exit status 3 for success. The command did refuse. | `TestRegisterAndRemoveFailUntilTheirEntryIsCopiedAndPostItOnce` |
| `leavers-take-the-ledger` | The joiners are seated before it can kill them. | `TestLeaversStayUntilTheNewSetHasTheirPayments` |
| `witness-on-overlay-of-same-disk` | The witness is gone. | `TestAnOverlayIsNoVolumeApart` |
| Two on a retired key | One forges a plain payment's proof, and the other no longer compiles. | `TestOnlyAnAnswerRenewsTrustInTheAnchorsKey`, and `retired.ts` in `TestTheWalletsStories` |
| 51 that drive a wallet | They use calls that are gone, or wait for plain payments. | [The stories' map](wallet-stories.md) has each, and all its tests exist. It tells kinds, and not each story. |

The lesson of the first row is that most directed simulations still run at a block a second. Only the races of cancels were tried at the default pace here.

## As a newcomer

| Trial | Result |
|---|---|
| The five jobs of grants, from the packed TypeScript library and its page, with a passkey in Chromium's virtual authenticator | Each worked as written. Racing payments kept to a limit, one of three captures paid, and nothing passed a revocation, a hold, or an unverified user. |
| `force` and `claimAccount` in TypeScript, with honest validators | Two forces and a withdrawal under one ID paid once, as did claims to two addresses. Replaced, hot and merchants' keys took nothing. |
| The guide to reconciling, after those jobs | It printed its own figures, and all 18 accounts that had traded matched their proofs. |
| A chain of each of the six releases pays, is killed, and starts under this one | Old receipts were final. Protocols go on one at a time. Each key then migrated and paid, and no old ID paid again. The first two releases kept no book of single payments, so their keys needed `--trust-book`. |
| `go install` from a clone, and the Go library by `replace` | Both paid. |
| `npm install` from a git URL | It fails, since the package is in a subfolder. Clone and pack it, as the manual says. |
| The README in a fresh clone of `5fd249fd`, on two cores with an empty build cache | The build took 184 s and the tests 966 s, against an aim of 480. One test of deputies failed, and was mended soon after. The simulator has over half of that time, in some 400 tests, so tagging a few more would not reach the aim. |
| New seeds: 100 of the replay under random faults, and 100 with a coalition, transactions and orders. Also the first 60 of a hostile old set. | All passed. The first hundred replayed 2,177 payments beside 1,100 lies about the arrears. |

## Targets that nobody had measured

These ran side by side on separate cores of a machine that did nothing else. The rows marked † are from `fe381d72`, when its host held those cores back for up to half of the time.

| Seconds | Runs | Target |
|---|---|---|
| `bad-day-site-and-reboot-signers` † | 4.95, 3.08, 2.92 | 2 |
| `bad-day-power-cut-signers` † | 10.95, 6.61, 5.88 | 5 |
| The replay of 2.65 million, in `reset-fallback-small` on eight cores at `83ddea01` | 30.0, 32.3, 32.4, 32.2 | 13 |
| A tenth of that † | 9.8, 5.2, 5.4 | |
| 2.7 million with an escrow, on 16 cores † | 42.7, 32.4, 35.3 | 13 |

Only the tenth is under 13 s, and no miss was traced. Neither day with signers had a reset. The first also fails its demand that two turns are missed, so its second fault may come after the proposal. The replay took 21 s at a block a second, and 33 to 37 at `3a79a525`. Its run uses under three of the eight cores on average.

**A wrong guess.** On the held-back host, `reset-fallback-small` committed under half of its load, and two runs of three ended with over 100,000 payments unpaid. That looked like a loss, or slower nodes. But today's nodes hold the rate on a quiet host, and `3a79a525` collapsed alike in two warm-ups of three. The likely cause is the load, which takes a node with 256 unanswered posts for gone, and then also sends to the two that are stopped. The last two replays in the table had that rule taken out. No run collapsed that time, so the cause is unproved and the rule stays.

A signer's write took 0.20 to 0.23 ms over loopback in `BenchmarkCalls`, on a loaded machine and without its sync. What a signer adds to a whole block has not been measured.

## The 248 tests that are gone

These were matched by name and by the new tests' stories. About twenty that had no plain successor were read. Only the doubt about payments by hand had been dropped without need.

| Tests | Of | Now |
|---|---|---|
| 90 | `client` | Orders, payrolls, cancels, spellings and clocks are in [the stories' map](wallet-stories.md), and the two models are `txmodel` and `TestRacingWalletsPayEachDebtOnce`. Old books are in `internal/migrate`. Seals, waivers, namesakes, a row's own cancel and shrinking posts can't be told. |
| 15 | The book, its log, the verdicts and the payrolls' model | No wallet writes a book. `TestADamagedBookIsRefusedAndATornOneIsRead` and `TestTheBooksOfFormats2To4SayWhatEachNoncePaid` read them. |
| 12 | TypeScript's books and seals | [Its own map](typescript-transactions.md#the-old-stories) |
| 8 | Commands | Five are stories of `TestASingleOrderPaysOnce`, `TestAPayrollPaysOnlyWhatIsMeant` and the migration's tests. A date is now one of a payroll's terms, so two can't share a name. The tests of `admit` and of a group's gaps are renamed. |
| 59 | The pool's owed payments, fees, gaps, shelves and yields | `TestWhatComesOfARevokedPayment`, `TestEveryRevokedPaymentThatHadPaidPaysAgain`, `store/revoked_*_test.go` and the pool's `reserved_test.go`. [Some results changed.](replay.md#the-old-stories) Forecasts and shelves are gone. |
| 44 | The fallback's holds, holes, refusals and reports | `store/arrears_test.go`, `reset/replay` and the simulator's `instalments_test.go`. Budgets of refusals are gone. The waits behind a hole have changed, and the three stories of an orphan that is still arriving have only `TestAHolderThatNeverCatchesUpOffersItsOrphans` and the fetcher's tests. |
| 9 | The simulator | Each is renamed: three for signers, and six for the replay. |
| 5 | The first collectors | `gather_test.go` and the simulator's `collectors_test.go`. A sender now always sends straight to peers that have no collector. |
| 6 | The anchor's token and dates, the units, a slow node, the lasting witness | `TestNoHelloShowsTheTokensHash`, `TestOnlyTheUserHasATokenSentToAServerThatTakesNoSignedCall`, `TestTheUnitsRunRealCommands`, `TestWhenATrailMakesANodeSlow` and `TestNoSignatureRestsOnAnOldRecord`. A lone teller of dates needed protocols 5 and 6. |
