# Testing the replay

A model that had written none of [the replay](replay.md) tried to make it lose a payment, pay one twice, halt, or split honest nodes. It read the code, wrote each story as a test, and ran seeds and real processes on a loaded machine. The verdicts here are model-labelled. Nothing paid twice, halted or split. Payments were lost in several ways.

## What failed

Each test failed before its fix.

| Story | Needs | Test | Now |
|---|---|---|---|
| A shop's draw on a hold that still waits counted as no funder, so the shop's own payment failed. | A gap | `TestAPaymentWaitsForAFunderWhoseGrantStillWaits` | Mended |
| A transaction was left out while the payment that had opened its payee waited. | A gap | `TestATransactionWaitsForThePaymentThatHadOpenedItsPayee` | Mended |
| A transaction that was dated ahead was left out. | Clocks that fall back | `TestATransactionThatIsDatedAheadWaitsForItsTime` | Mended |
| One stranger's payment near its expiry let every order pass a hole. | A hole | `TestAStrangersExpiryLetsNoOrderPassAHole` | Mended |
| A holder came back after five minutes, and the first orphan to arrive failed for want of the second. | A holder that dies | `TestAHoleThatIsFirstOfferedLateGetsItsWholeWait` | Mended |
| A payment had failed on one revoked fork and paid on the next, and the earlier result won. | Two fallbacks | `TestAPaymentThatFailedOnOneForkAndPaidOnTheNextPays` | Mended |
| Orphans from before the voters' history were taken for carried, and never came back. | Voters that joined late | `TestOrphansThatWereTakenForCarriedComeBackWithTheirHolder` | Mended |
| A proposer gave up on an orphan that every voter had, and so failed a payment. | One liar | `TestNoProposerTakesAnOrphanThatAVoterHasForAHole` | Mended |
| A carried pause that was dated 19 s ahead lasted 32 s, and with a drip before it passed the stated bound. | A hostile old set | `TestAnOrphanThatIsDatedAheadProlongsNoPause` | Mended |
| Orphans charge the opening fee for an old account that has never sent. | A hostile old set | `TestNoOrphanChargesForOpeningAnOldAccount` | [Mended](bugs/orphan-charges-for-an-old-account.md) |
| A holder whose link is slower than the chain never offers its orphans. `3a79a525` did the same. | A slow link | `TestAHolderThatNeverCatchesUpOffersItsOrphans` | [Mended](bugs/slow-holder-offers-no-orphan.md) |

Of the earlier [attacks on the design](attacks-on-protocol-8.md), one fix held as it was: no transaction enters in a pause. A carried pause did end, but too late if it was dated ahead.

## What held

| Run | Result |
|---|---|
| 1,000 random seeds from 700000, with coalitions, transactions, orders, money, rules and trees | All passed. But of the last 400, only 3 replayed a payment, so they say little. |
| `TestReplaysUnderRandomFaults`, which was written for that reason | 1,000 seeds replayed 26,050 payments, beside 10,388 lies about the arrears. None broke a check of safety. Thirteen missed the last check, which [demanded too much](#the-tests-that-the-replay-changed). |
| 600 stories each with migrations, controllers and holds, beside gaps, a late orphan or changed fees | 7 with gaps failed, which is the second row above. None did after the fix. |
| Real processes in a rolling upgrade from `3a79a525`: old holders and a new set, new holders and an old set, both builds in both, and holders that return after the switch | The five promises held in each. The last is `scenarios/upgrade-late-holders.toml`. |
| Real processes with half the load in transactions: a plain fallback; a second reset as the holders return; all validators killed, one disk wiped and the holders killed, within 6 s of their return; a new fee and a `max_batch` of 300, with deposits | The promises held, and no payment was lost. Each ran once, and the second also failed once with links of 3 Mbit/s, which is the slow holder. |

The load's wallets are rich, so those runs show little about entries that wait for money. Followers as holders and early resends were left to the directed tests that existed.

## The tests that the replay changed

| Change | Verdict |
|---|---|
| Rivals are posted once a block names the certificate. A liar's rival wins after the pause. Waits behind a hole are five minutes, and a gap's filler waits 12 s. Shelves are gone. | Results changed, and the replay's entry says why. |
| The stories of two forks, and of a hole that is first offered late, had no successor. | Both were lost, and both failed when they were put back. |
| A fetched orphan is served while its payment waits. | It had no successor, and passes now that it is back. |
| A payer that can afford an opening fee waited for no stranger, and no payment waited for a funder that was too small. | Both results changed with no word. They now wait until 30 s before they expire, since the replay forecasts no amounts. That costs time and no payment, as `store/revoked_waits_test.go` shows. |
| Once a replay had passed a hole, a seed got five more minutes to settle, even for nodes to catch up. | Eased too far. Only a payment that is owed gets them now. |
| A seed demands no payment whose only witnesses are Byzantine. | Sound, since they can now hide orphans, and the promise is for honest holders. |
| A test of a replay that a second reset revokes | It ran a carry, since its wait for the fallback was already over. Its successor counts the instalments. |
| The script of a slow holder waits 120 s for the payment that had paid, and waited 10. | Sound. That wait now covers the download, which the wait before it did. |
| The script of a second reset watches the payment that had paid, and watched one that had failed and then paid. The story of a deposit runs only on protocol 8. | They follow from two stated changes: what had failed fails again, and protocol 7 has no yields. |

The other deleted tests were compared with their successors by name and by reading, and not line by line.

The check at the end of a seed became looser here in two ways, since it demanded more than the manual says. Seeds of the new test found both, and twelve of the thirteen were traced.

- It demanded any revoked transaction that could enter by then. But the replay leaves one out if its payer has since spent the money or changed its controller, and a payer can undo either later. That failed 8 seeds. A transaction is now excused if the ledger refused it just before or after the batch that settled its orphan.
- It demanded a payment whose sender has a revoked one that waits for a gap or for money. That failed 5 seeds. Such a payment is now excused while the arrears list the other's orphan. So one gap that is never closed can keep several accounts' payments waiting for up to an hour.

Two things that were still too loose were tightened later.

- Once any replay had passed a hole, every owed payment got five more minutes for the rest of the seed, and while one waited, so did every other check of the end. Now each owed payment needs its own excuse: it, or an earlier one of its sender's, is listed behind an orphan that was passed and is still owed.
- An orphan was looked up in the arrears by its number, which another fork's orphans share. Now only arrears whose tip descends from it count.

With both, 150 seeds of `TestReplaysUnderRandomFaults` passed, so the looseness had hidden nothing in those.
