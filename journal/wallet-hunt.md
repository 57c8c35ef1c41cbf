# A hunt through the book of orders

The book was tried by someone who had not written it, as a payroll clerk, an exchange and a wallet's author. The chain's balances were the judge. Devnets had four nodes and blocks 0.5 s apart.

## What held

Crashes found nothing. A script cut payrolls short with SIGINT or SIGKILL and reran them shuffled. It put back old and cut books, ran each `pay --id` twice at once, and raced half of those with a cancel.

| Run | Faults | Rows | Single orders (cancelled) | Wrong |
|---|---|---|---|---|
| Before the fixes | 5 resets, 10 paused nodes | 60,000 | 411 (139) | 0 |
| Before the fixes | One node's queue flooded | 36,000 | 237 (104) | 0 |
| After all but fix 10, 30,000 rows a payroll | 5 resets, 10 paused nodes | 210,000 | 444 (167) | 0 |
| After all fixes | 4 resets, 8 paused nodes | 55,000 | 293 (98) | 0 |

Through a flooded node, a counting proxy saw `send_first` in a 429 and in a bulk answer, and 5 receipts with `given_up`. Every payment paid once. The TypeScript client has met those only in its model. The exchange credited 24 of 24 deposits through six kills and pruning. Of 60 ways to save a sheet, 45 gave the same total, and 15 were refused, rightly or with a cause.

## What did not

Each of the 15 findings has a test that failed first: in `client/mistakes_test.go`, `internal/cli/wallet_orders_test.go`, or the TypeScript model's cases. Reading the code found 14, and a flooded devnet led to number 10. The models missed them because they have one payroll, one month, and no two orders on equal terms.

| | Kind | Steps | Now |
|---|---|---|---|
| 1 | Twice | Pay a file, cancel a copy of it, and run it under a third name. The cancelled copy hid the paid one. | Cancelled and dropped orders hide nothing. |
| 2 | Twice | `--repeated skip`, then the same name with `--repeated pay` | The book records that the order stands for both. |
| 3 | Twice | An old book, pruned nodes, and `--held pay` on one order freed all. Both clients. | It frees later orders only if no unsigned one is left. |
| 4 | Twice | Pay a stopped or overdrawn row by hand, and resume the payroll. | An unpaid row is compared with every order newer than its own. |
| 5 | Twice | A lost book, with last month pruned. Only `--held pay` got through, which repays the rows that match. | `--held-since` |
| 6 | Unasked | Cancel or resume an order whose nonce follows a stopped payroll. It sent that payroll's rows. | It stops, and names the payroll. |
| 7 | Unasked | Ask again for a cancelling order with a fast clock. It posted the payment as expired. | The nodes' time is read first. |
| 8 | Unasked | A clock too little wrong to be corrected did the same for a list or a cancel. Both clients. | Expiry is believed 5 s late. |
| 9 | Unasked | `pending --wait --name A` sent every payroll's rows. | Refused. |
| 10 | Unasked | Cancel 5,000 rows that wait behind a lost order. A node takes 1,024 rivals a block, the cancel sent the lost order, and 3,976 paid. TypeScript did so after a 429. | It clears no way while a node turns its voids away. All 5,000 were cancelled in three runs, of 12 to 19 s. |
| 11 | Not at all | Next month's file has one raise. The error advised `--repeated skip`, which paid only that person. | The advice asks first whether this is the next payroll. |
| 12 | Not at all | `--repeated skip` took January's payment for a row that February had forgotten. | Refused until `--repeated-since`. |
| 13 | Not at all | `--held skip` did the same after a book was lost in mid-payroll. | Refused until `--held-since`. |
| 14 | Not at all | January still owed one row, so February's file of the same name passed for a resumed run. | New rows always raise the doubt. |
| 15 | Other | `cancel --name` said that 0 had paid, and exited 0, if the paid rows were already final. | It counts every row. |

For 12 and 13, guessing the month from the newest payroll or from a gap in time was considered. Either guess pays a pasted row twice when it is wrong, so the wallet asks. It asks about unknown payments if some rows match more of them than others do, or if the matches span over a day.

## Can the tests fail?

Twenty-four faults were put in by hand, about one for each reported case, and 22 failed a test at once. A payment behind a stopped payroll was still refused by fix 6, so that test now demands that nothing is signed. The balancer's first fault was hidden by its probes, and turning its retries off failed the test. The tests for six tabs and for a reload were read, not broken.

Two browser tests had become weaker with the book. No test had a payment that was expired by the clock while nodes lied about it, and the restart test took any outcome but expiry. Both checks are back.

## A second hunt

Another reader used the command line on a devnet of four. Six wallets at once ran single orders, payrolls of 3 to 2,500 shuffled rows, cancels, corrections and old books, each to a fresh payee whose final balance was the judge. TypeScript and the examples were not run.

| Run | Faults | Commands cut short by a signal | Cases | Wrong |
|---|---|---|---|---|
| Before the fixes | 9 pauses of two nodes or the anchor | 420 | 300 | 0 |
| After 16 to 18 | 4 resets, 6 pauses of nodes or the anchor | 356 | 280 | 0 |

None of 60 ways to save a sheet was misread. A person's slips again did what crashes could not. The first hunt had left 16 and 17. Each has a test that failed first.

| | Kind | Steps | Now |
|---|---|---|---|
| 16 | Not at all | Next month's equal file with no `--name` paid nobody, and exited 0. So did `pay.2027.02` after `pay.2027.01`, which share a name. | Refused once a run has finished, or a row was paid over a day ago. |
| 17 | Too little | Unquoted `1,499` and `2,500` vouched for each other as running references. | A series counts only if it reaches a row with one reading. |
| 18 | Twice | Stop a run with `--duplicates pay`, and resume it with `skip`. It paid them. | Unsigned ones are withdrawn, and sent ones must be cancelled first. |
| 19 | Not credited | A column named `Reference No.` was ignored with a note, so deposits had no reference. | Refused until it is renamed, or `--as-read`. |

For 16, refusing every run that finds all rows paid would break "repeat it after a timeout", since the rows often pay meanwhile. The file's time would miss a file that nobody saves again, and age alone would miss a daily payroll. So the book notes that a run finished, and age covers one that never did. The cost is that a script which reruns a finished file needs `--name`. For 17, doubting every such row would refuse any sheet of small amounts that is numbered past 99.

## A third hunt

A third reader mended what the second had left, and then used the TypeScript client under Node, `pay.mjs` and the exchange. The devnet had four validators that pruned within seconds, and an archive. One or two validators at a time were killed with SIGKILL and restarted. Each order had its own payee or reference, and final balances were the judge. There were no resets, and the browser's page ran only in its tests.

| Run | Nodes killed | Other faults | Orders (paid) | Wrong |
|---|---|---|---|---|
| TypeScript, before 26 | 11 | 74 crashes at a write, 7 old books | 678 (227) | 0 |
| TypeScript, after | 8 | 50 crashes, 6 old books | 486 (195) | 0 |
| The same, naming the archive when held | 6 | 26 crashes, 6 old books | 195 (165) | 0 |
| `pay.mjs` after 24 and 25, and `wallet pay --id`, to the exchange | The second run's 8 | 12 kills of the exchange; first tries of `wallet pay` killed after 0.05 to 1 s | 289 (277, all credited once) | 0 |

The first two runs seldom named the archive, so 324 and 202 orders ended held. The last one's 12 unpaid orders found their node down, and said so. The hunt was not clean: reading found 24 to 26. Each row below has a test that failed first.

| | Kind | Steps | Now |
|---|---|---|---|
| 20 | Too little | Unquoted `1,20,000` | Groups of two count as part of an amount, if a group of three ends them. |
| 21 | Too little | Unquoted `1,200` beside a reference of 199, or `1,000` beside one of 1 | Only a sheet of small amounts that counts up from 1 settles it. |
| 22 | Twice | Stop a run with `--repeated pay`, and resume it with `skip`. | Refused until `--repeated-since`. Sent rows must be cancelled first. |
| 23 | Twice | The same with `--held`, for rows that were sent | They must be cancelled first. |
| 24 | Unasked | `pay.mjs` paid an address that failed its checksum. | Refused. |
| 25 | Twice | Its node died as it took the payment. It exited 1 and the payment paid, so a rerun would pay again. | It posts the same payment for two minutes, and then says that it may have paid. |
| 26 | Twice, or not at all | TypeScript never asked again for a pruned payment. An archive changed nothing, and only paying anyway got through. | The book keeps those nonces, and asks again. |

For 21, two sheets that a test accepted are now doubted: references 99 to 101, and 301 to 303. Nothing tells them from the mistake. For 22, `skip` may also mean "only the rest", and obeying it would take last month's payments for this month's. So the wallet asks.

## A fourth hunt

A fourth reader ran three rounds on a devnet of four validators, with final balances as the judge. Each round paused two validators for 14 to 18 s. The third had one reset, which reported no payments rolled back. No node was killed or pruned, and the browser's page was only read.

| Run | Faults | Orders | Wrong |
|---|---|---|---|
| 3 payrolls | Killed 3 or 4 times each, and rerun from an old book | 80,000 | 0 |
| 3 payrolls, cancelled and then run with `--cancelled pay` | Killed, and so was the first cancel. The first kill came before any row was recorded. | 75,000 | 0 |
| `wallet pay --id`, two at once, 60 of them to the exchange | First tries and the exchange killed | 72 | 0 |
| TypeScript under Node, three wallets on one book, with cancels | 136 crashes at a write | 80 (65 paid) | 0 |
| `pay.mjs` | None but the pause | 1 | 0 |

The hunt was not clean: reading found 27 to 29, and each has a test that failed first. On the devnet, 28 paid 1,000 for a debt of 500 before the mend, and 500 after.

| | Kind | Steps | Now |
|---|---|---|---|
| 27 | Refused | `--repeated skip` takes an order for a row, and only one of them has a reference. Every later run said that a row was lost, so a stopped payroll could not resume. | The book keeps the row's reference with the order. |
| 28 | Twice | The same, but the order's payment expires. The payroll paid the row afresh, and the order's `--id` paid too. | The row stays that order, which is signed again with its own reference. |
| 29 | Unasked | A row is dropped for a short balance, and `cancel --name` counts it as cancelled. The next run paid it without a question. | The cancel marks it, and a run needs `--cancelled`. |

The change to the sheets' test for 21 is as strict as before: it caught each of 7 changes that broke the rule of running numbers. The two sheets had left it with no case in their place, so it now asserts that they are doubted.

That hunt left two wrong reports. Neither moved money, and each has a test that failed first.

| | Steps | Now |
|---|---|---|
| 30 | A row is dropped or cancelled, and a later run gives it a new order. `cancel --name` counted both: two rows showed as 4 cancelled and 1 paid. | That run marks the old order as replaced, and the count leaves it out. |
| 31 | A row is skipped as in 27. The outcomes file showed its own reference, which the payee never saw. | The file shows the payment's reference. |

For 30, leaving out any order that has a later one with equal terms would need no mark. But it would miss a cancelled row whose duplicate paid.

## A fifth hunt

A fifth reader used the command line on a devnet of four validators: 17 odd sheets, 60 ways to save one, and an old book. Three payrolls of 6,000 rows were each killed four times, shuffled, and finished from an old or lost book. With 24 orders run twice at once, every committed balance was right. Under Node, 30 TypeScript orders met 21 crashes at a write, cancels and an old book: 27 paid once, and 3 were cancelled. No node was stopped, pruned or reset, and the browser's page was only read.

The hunt was not clean: reading found 32 to 38. Each has a test in `client/same_debt_test.go` that failed first. All are in a payroll's plan, which TypeScript lacks.

| | Kind | Steps | Now |
|---|---|---|---|
| 32 | Twice | A row is dropped, and paid by a later run. Paste it twice. The copy took the dropped order, so it was no duplicate. | Each replacement leaves one order with no row. |
| 33 | Unasked | A row is dropped twice, and its newer order is cancelled by ID. The next run took the older one, and paid. | A cancelled order goes before a dropped one. |
| 34 | Twice | An `--id` order lapses. A payroll pays that payee and amount with no doubt, if only one has a reference. The ID can still pay. | Doubted. Skipping is refused until that order is paid or cancelled, since the reference would change. |
| 35 | Twice | A stopped row is paid by hand without its reference. A copy of the payroll with `--repeated skip` took the stopped row, and paid it. | A later payment goes before an unsigned order. |
| 36 | Twice, and not at all | Two rows differ only in that one has no reference. With `--repeated skip`, the upper took the lower's payment, so one reference was paid twice. | All exact matches are made first. |
| 37 | Not at all | As 12, but only one of the months has references. | Refused until `--repeated-since`. |
| 38 | Twice | A row expires while the anchor is away, and is paid by hand. The payroll is resumed before the expiry is proven, and signs it again. | Rows that are sent and in no block are compared too. |

The first mend of 32 left out the orders with the mark of 30. That would pay a cancelled row, since stored books have the mark on the oldest order on equal terms. So the marks are only counted.

An unquoted `1,200` after references 1 to 199 has the same bytes as a row that pays 1, so only the other rows can tell. Doubting every last row would refuse any sheet of 100 to 999 small amounts, and doubting the smallest would refuse one that is sorted downwards. So the last number is doubted if its amount is under half of every other. In random order that is at most one sheet in 100.

## A sixth hunt

This one was short, and used only the Go client on its toy chain. Resets, pruning, stopped nodes, two live devices, the exchange and TypeScript were not run. Both suspicions of the fifth were true, and each has a test in `client/overtaken_test.go` that failed first.

| | Kind | Steps | Now |
|---|---|---|---|
| 39 | Twice | Stop a run with `--repeated pay`, pay a row by hand, and repeat the command. | `pay` never answers for an order that is newer than the row's. Skip the row, or cancel it first. |
| 40 | Twice | As 38, but the row was skipped for another open order. | Every sent order of a row is compared, whoever recorded it. |

## A clerk's model

Six hunts had found 15, 4, 7, 3, 7 and 2 faults, nearly all by reading the plan. So `TestAClerk` now plays a clerk who has five debts a month, two of them for one amount. The clerk forgets what is paid, and answers each refusal truly by what it shows. It draws sheets, edits, IDs, cancels, late work, short balances, stops at any write, expiry with and without proof, pruning, old and lost books, and a second device. Its four rules are at the test's head.

Its first form failed 221 of 600 seeds against the plan of the sixth hunt. Most faults had one cause: the plan chose one of several matches, and showed only that. Each earlier mend had refined the choice. Now a doubt names every order that could be the row, and a skip is refused wherever there is a choice.

| | Kind | Steps | Now |
|---|---|---|---|
| 41 | Twice | A lost book, and a row that has gained or lost its reference | Both clients hold it. |
| 42 | Not at all | `--repeated skip` matched rows of two months, or followed a payroll that was wholly cancelled. | It needs `--repeated-since`, unless one payroll or order matches and no payroll was run since. That replaces the rules of 12, 22 and 37. |
| 43 | Twice | Last month's exact match, or a late row, hid this month's payment by hand. | The refusal lists all, and `--repeated-since` takes an ID. |
| 44 | Twice | Two debts of one amount, of which two files name different ones | Refused. A payment keeps the reference that it was taken for. |
| 45 | Twice | A row is pasted without its reference, or comes back after it was dropped. | It is a duplicate. |
| 46 | Not at all | With no `--name`, next month's file passed for a resumed run while last month's payments were unproven or skipped. | Those count as paid. |
| 47 | Not at all | A held ID was shown this month's payment, and took last month's. | It takes an exact one only from the same day. |

Reading added three refusals: skipping for an unsigned order, as in 35; `--held skip` for payments over a day old; and 39 after a cancel. Five older cases that ran now expect a refusal first, and a vector that signed beside a payment with another reference has become four. The cost is that a payroll which repeats needs `--repeated-since` for any skip after its first month. `pay.mjs` now keeps its payment in a file, and the browser's example dates a held one.

All of 8,000 seeds pass now; the default is 100. The run before had four failures. Two were mended, under 44 and 46. For the others the clerk was changed: a past month's command is not repeated with `skip`, which took a later month's order, and the clerk gives up on 44 if every row has its reference. Before that, 4 seeds of 500 ended with no true answer. Faults kept turning up at about one in 2,000 seeds, so more seeds may find more.

| Taken out | Seeds of 400 that fail |
|---|---|
| 29, 34, 35, 36 | 9, 306, 1, 18 |
| 37 and 42; 38 and 40; 39 | 94; 3; 2 |
| 41; the question about cancelled rows | 39; 22 |
| 27, 32 | 0. The first only refuses, and the rule of 45 covers the second. |

With steps drawn evenly, 600 seeds missed 38 to 40. So each seed favours five steps and two faults. The model has no resets or calls at once, which are `TestModel`'s, and it copies the command line's handling of duplicates. Its clerk never waives pruned payments, and never types `pay` unasked.

## A seventh hunt

A seventh reader used a devnet of four validators that pruned within seconds, and an archive. Scripted clerks paid monthly payrolls with raises, leavers and new hires, and followed each refusal's advice. Final balances were the judge. The first three rows shared 5 resets and 13 pauses of nodes or the anchor. No node was killed.

| Run | Faults | Orders | Wrong |
|---|---|---|---|
| 45 payrolls | 53 runs cut short, 16 of them followed by an old, lost or second book, or a cancel | 25,870 | 0 |
| TypeScript under Node | First tries killed, 12 lost books | 77 | 0 |
| `wallet pay --id` and `pay.mjs`, all to the exchange | First tries killed, a second book, 18 kills of the exchange | 658 | 0 |
| After 48 and 49: 47 payrolls | 24 runs cut short, 8 followed by another book or a cancel | 14,251 | 0 |
| After all: 92 payrolls, from two devices at once | First tries killed, paused nodes | 6,686 | 0 |

An ordinary month needs one `--repeated pay`, or one more answer at a terminal. The hunt was not clean: reading found 48 to 52, and each was then reproduced. The clerk's model can't reach them, since it gives up on a held row of a past month, waits out every payment before it changes books, and knows every name and date without being shown them.

| | Kind | Steps | Now |
|---|---|---|---|
| 48 | Twice | Lose the book, and run January and then February again, each with its `--held-since`. January took February's payments, so February paid again. | A skip takes the earliest match from that date on. |
| 49 | Twice | A row is sent and lost, and a second device pays it. The resumed payroll sent it again, with no doubt. | It is held, as 38 is doubted within one book. |
| 50 | Twice | In the browser, two held orders show one payment, since one has no reference. "That was this order" on the second paid it. | A payment that is taken leaves the other orders. |
| 51 | Twice | Nodes have pruned a payroll's first rows, and the book is lost. The advice was to take `--held-since` from the history, which begins too late. | A refusal of its own asks for an archive, and names the risk. |
| 52 | No true answer | Over 12 orders match, and the one that `--repeated-since` needs is among the "more". | `--dry-run` lists all. |

For 51, only the advice is mended. Demanding an unknown payment from before the date would end the risk, but undo 5 on a chain with no archive. The advice for `--held-since` now also counts a payment by hand, and both skips warn of a later month. After 48 and 49, 2,500 seeds of the clerk's model pass.

## An eighth hunt

An eighth reader used a devnet of four validators that pruned early, and an archive. All runs shared its faults: 5 resets, and 18 times that one or two validators or the anchor were killed with SIGKILL. Final balances were the judge. The mends below were added as the payrolls ran. The TypeScript runs had none of them.

| Run | Faults | Orders | Wrong |
|---|---|---|---|
| 148 monthly payrolls, with raises, leavers and payments by hand | 167 runs cut short, followed by 63 other books, 30 new names and 20 cancels | 7,076 | 0 |
| The Go client, from two devices at once, for three minutes | Calls cut short, 18 cancels | 2,531 | 0 |
| TypeScript under Node, `wallet pay --id` from two devices, and `pay.mjs`, all to the exchange | First tries killed, 30 lost books, 34 kills of the exchange | 618 | 0 |
| The browser's example, in two tabs | 45 tabs closed or reloaded, 31 lost books, 5 cancels | 79 | 0 |

The hunt was not clean: reading found 53 to 56, and each has a test that failed first. On the devnet, 56 left a payee 200 short before the mend, and exited 0.

| | Kind | Book | Steps | Now |
|---|---|---|---|---|
| 53 | Twice | Lost | As 48, but January's row was paid by hand without its reference. It took February's exact payment. | A row takes a like payment that is over a day earlier than its exact one. The run adopts what the plan chose. |
| 54 | Not at all | Intact | Cancel a wrong file under one name, pay January under another, and use the first again for February. `--repeated-since` with that name reached back to January. | Refused, with the ID at which the name began again. |
| 55 | Twice | Lost | January's and February's IDs have equal terms. January's was shown only February's date, so the true answer seemed to be `pay`. Both clients. | The refusal names older and pruned payments too. |
| 56 | Not at all | Old, or a second device | Correct February from a book that ends with January. It had one match and no later payroll, so the skip took January's payments. | It needs `--repeated-since` if the match is a day old, or another book has paid since. |

For 54, starting at the name's second use would need no question. But what came between may be this month's, and would pay twice. For 55, a skip still takes the newest payment, so the advice is to repeat newer orders first. The browser's page only warns that there may be older ones.

The clerk's model again repeats a past month's `skip`, and now also one from another book. It takes the answer back only if the preview names another month. In 1,000 seeds, 275 previews accepted a past month's skip, and one seed fails if the clerk never takes it back: that is the manual's first risk of a payroll. All of 1,500 seeds pass. Without the mend of 56, 1,000 still pass, so only its own test holds it. The clerk still gives up on 44 if every row has its reference, since only a person knows which is unpaid. `TestACrossedRowIsPaidFromAFileOfItsOwn` follows that advice instead.

## A ninth hunt

A ninth reader used a devnet of four validators, with final balances as the judge. The first run had one node killed with SIGKILL. The others shared two paused validators and one reset, which rolled nothing back. Pruning and short balances were tried only on the toy chain. The browser's page and `pay.mjs` were only read, and no two devices paid at once.

| Run | Faults | Orders | Wrong |
|---|---|---|---|
| 55 monthly payrolls, each followed by an ID | 164 commands killed, 48 old or lost books | 13,255 | 0 |
| 33 more, with the mends | 103 commands killed, 34 old or lost books | 7,953 | 0 |
| TypeScript under Node, to the exchange | First tries and the exchange killed, 11 lost books | 44 | 0 |

The hunt was not clean: reading found 57 to 61, and each was reproduced on the toy chain before its mend. For 59 and 60, the lasting test follows the new advice.

| | Kind | Book | Steps | Now |
|---|---|---|---|---|
| 57 | Twice | Old or lost | As 55, for a payroll. January was shown only February's dates, so the true answer seemed to be `pay`. | The dates begin at the oldest like payment. |
| 58 | Twice | Lost | January is pruned, and is run again with its own `--held-since`. Every row took February's payment, so February paid again. | It needs an archive, even if no row is due. |
| 59 | Not at all | Lost | Nodes show the end of January and the start of February. The advice of 51 was to give the first time shown, which was January's. | It asks for the payroll's own first payment. Only the advice is mended. |
| 60 | Not at all | Intact | An advance on February comes before January's payroll. `--repeated-since` with the advance, as advised, took all of January's payments. | `--other-debts` leaves those out. |
| 61 | Wrong report | Lost | A row is dropped, and then paid. `--held-since` took the dropped payment, and the row was reported as unpaid. | It is reported as held, and the next run takes the payment. |

Findings 57 to 60 have one cause, which 48 and 53 to 56 share: an answer gives only where a month starts, and the wallet infers the rest. One rule would end the kind: *show every candidate, and skip only for those that the user has accepted.* For the book's orders the user can now sort the whole list, so the clerk's model no longer gives up where no name divides two months, and 2,000 seeds pass. A list of what to leave out was chosen over a list of what to take, since a repeated command would then pay a row that was paid by hand meanwhile. The wallet does not demand the flag. Payments that the book lacks have no names, so they would need a list of spans of time. That is not built, and it remains the manual's first risk of a payroll. The clerk still gives up on a past month's held rows, so only `held_dates_test.go` covers those.

The eighth hunt's change to the clerk is as strict as before. It changed no assertion, and its clerk forgets fewer answers. With one refusal taken out at a time, the old and the new clerk failed equally often in 300 seeds:

| Refusal taken out | Seeds that fail |
|---|---|
| `ErrSkipUnclear`, `ErrSkipCrossed`, `ErrCancelled` | 75, 40, 17 |
| `ErrSkipSent`, `ErrHeldUnclear`, `ErrOvertaken` | 3, 2, 0 |

## A tenth hunt

A tenth reader used a devnet of four validators, with final balances as the judge. Two validators were paused three times, and so was the anchor. One validator was killed with SIGKILL, and one reset rolled nothing back. Nothing was pruned, and the browser's page and `pay.mjs` were only read.

| Run | Faults | Orders | Wrong |
|---|---|---|---|
| 204 monthly payrolls with advances, cancels and new names, after the mend of 62 | 291 commands killed, 72 lost books | 16,320 | 0 |
| 150 more, after 63 | 210 commands killed, 50 lost books | 12,000 | 0 |
| TypeScript under Node, and `wallet pay --id` from two devices at once, all to the exchange | First tries and the exchange killed, lost books in TypeScript | 318 | 0 |

The hunt was not clean. Reading found 62, which on the devnet left a payee 2,000 short and exited 0. A stricter clerk's model found 63. Both have tests in `client/late_rows_test.go` that failed first.

| | Kind | Book | Steps | Now |
|---|---|---|---|---|
| 62 | Not at all | Intact | January gains or retries a row after an advance on February. The list puts January first, so the answer is `--repeated-since` with the advance, and the skip took January's late row. The list could also put a payroll after one that it began before. | The list is in the order in which its names began. A skip is refused while an earlier name has later matches. |
| 63 | Not at all | Intact | January has an unpaid row, and February's is paid by ID. None of the matches was for January, so the advice is its own name, and the skip took February's payment. | A payroll's own name is refused while any match is left. |

Both have one cause: the user answers by a list of names, and the wallet cut by the orders' numbers. Leaving such matches out unasked would pay twice if the command is repeated after a payment by hand, so the wallet refuses until each is named.

The ninth hunt's change to the clerk is as strict as before. It changed no assertion, and a case that gave up now runs and is judged. In 400 seeds, the clerk left 5 months open both before and after it. One seed fails if `--other-debts` is ignored, and 2 if it leaves out everything. But that clerk chose `--other-debts` from a second preview, which a script never sees, and before that it gave up there. That hid 62 and 63. Now a fresh answer goes by the refusal's list alone. Without the two mends 3 of 400 seeds fail, and with them all of 2,500 pass, with 15 months left open.

## An eleventh hunt

An eleventh reader used a devnet of four validators, with final balances as the judge. The last two runs shared two pauses of two validators, one validator killed with SIGKILL, and one reset, which rolled nothing back. Nothing was pruned, no two devices paid at once, `pay.mjs` was only read, and the browser's page was not tried.

| Run | Faults | Orders | Wrong |
|---|---|---|---|
| 132 monthly payrolls with advances, cancels and new names | 166 commands killed, 16 lost books | 1,584 | 0 |
| 78 more after the mend, where an advance's ID is its payroll's name | 107 commands killed, 14 lost books | 936 | 0 |
| TypeScript under Node, to the exchange | 232 crashes at a write, 62 cancels, 19 lost books, the exchange killed every 4 s | 268 (239 paid) | 0 |

The hunt was not clean: reading found 64. Its cases in `client/shared_name_test.go` failed first, on the toy chain.

| | Kind | Book | Steps | Now |
|---|---|---|---|---|
| 64 | Not at all, or twice | Intact | One month has `advance.csv`, and the other `--id advance`. A refusal listed both as the payroll. `--repeated-since advance` took last month's payments too, and `--other-debts advance` left this month's out. An ID with its own payroll's name had no answer that got through. | Such an ID is listed, and named in an answer, as `id:advance`. |

Refusing an ID that is also a payroll's name would be simpler, but books already have both, and `--id rent` beside `rent.csv` is ordinary.

The tenth hunt's change to the clerk is as strict as before. It changed no assertion, and it sees one fault that the old clerk missed. The old one leaves a debt stuck in 1 of 300 seeds with nothing taken out, so its counts may be one too high.

| Taken out | Seeds of 300 that fail the old clerk | The new |
|---|---|---|
| `ErrSinceIncomplete` | 0 | 3 |
| `ErrSkipUnclear` | 75 | 75 |
| `ErrSkipCrossed` | 42 | 40 |
| `ErrSkipSent` | 4 | 3 |
| `--other-debts` | 2 | 3 |

A command that is repeated with its `--repeated-since` still gets a second look at the preview, which a script would not take.

## What remains

[The manual](../docs/wallets.md#a-payroll) lists the risks that the clerk avoids. More details:

- A cancel is a race. If its own first void closes a gap, or a later payment does after the cancel timed out, rows whose voids were turned away can pay. While the chain is halted, a node takes only 1,024 voids for payments that it holds. This is by reading.
- Unknown payments never age, so after a lost book every equal payroll needs `--held pay` or `--held-since`.
- A book that is older than an order can't hold it once `--held pay` has waived the pruned payments.
- In a sheet of small amounts that is numbered from 1, an unquoted `1,200` is read as 1 if its row has no reference, the rows reach 199, no other has 200, and either one has 201 or another pays 2 or less.
- A payment by hand with no `--id` raises no doubt after 10,000 more orders. A file that `pay.mjs` left behind makes next month's equal command report the old payment. Both are by reading.
