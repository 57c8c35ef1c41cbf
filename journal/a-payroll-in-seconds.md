# A payroll in seconds

## The problem

After [the first attempt](many-rows-and-reads.md), a payroll of 100,000 rows still took 12 to 15 s on four cores, against a target of 8. With addresses in one case it took 26 to 37 s. TypeScript had no payroll at all. A profile of the command showed 14.7 s of CPU, and 8.8 s of that on one goroutine: 2.6 s to save the book, 1.6 to plan twice, 1.1 to settle rows and 1.0 to read the sheet.

## The floor

The signatures need 1.3 s of CPU, and one check of the payees 0.7 s. On four cores that is half a second. The last row then needs about 1.4 s to become final, and its proof a few tenths. So the floor is about 2.5 s. The command now takes 6 s, and the library 4 to 5. What lies between is mostly the book, whose maps change on one core and whose rows are written three times in JSON, and for the command the sheet, its preview and the file of outcomes.

## What each change gained

The wallet, two validators and the anchor shared four cores of a machine that other work kept busy. Each step includes those above it, and all ran twice in turn against the same nodes.

| Step | Seconds | The command's CPU |
|---|--:|--:|
| Before | 11.6, 11.9 | 15.4, 15.2 |
| The book is encoded on all cores, and written without copies | 9.7, 10.1 | 12.0, 12.4 |
| Rows are planned and settled on all cores | 7.0, 7.9 | 10.4, 11.0 |
| The sheet is parsed on all cores, and its payees are checked once | 6.8, 6.8 | 8.4, 10.0 |
| The growing windows don't wait for blocks | 6.3, 5.9 | 9.6, 9.2 |

The other changes serve other cases. Those that were not timed alone say so.

| Change | Its gain |
|---|---|
| `POST /v1/unopened` looks up 4,096 payees in a call | Addresses with no checksums cost 13 to 24 s more than those with, and now under 1 s more. |
| A large payroll that wants `committed` first waits briefly for `final`, and so needs one proof | It cost 3 to 13 s more CPU than a final one, and now about the same. |
| An undated order moves the book's horizon by the account's count | From 3 or 4 s to 1.0, together with the next change. It still parses the annex if the payroll's last second is the newest. |
| `records=false` leaves the list out of a proof of orders | Not timed alone. The answer for 100,000 rows was over a wallet's 8 MiB, so it was fetched, thrown away and fetched in halves. |
| A wallet reads a payment's usual JSON directly, and sorts a statement once | The statement's CPU went from 5.6, 7.1 and 4.7 s to 5.3, 4.6 and 3.7. |
| A node writes a page without the JSON library reading each row again | That was 1.3 s of the node's 2.9 in a statement. |
| A book that is rebuilt from history proves a batch's rows together | Not timed. |
| A watchlist takes its room at its first post | With six lists of a million sent at once, the four that fit had a page after 3.5 and 3.4 s, against 8.2 and 6.8. The other two are refused after one post. |

## Old and new

These ran alternately, on four cores. The first three figures of each cell are from a machine that ran nothing else, and the last three from the busy one.

| Seconds | Before | After | Target |
|---|---|---|---|
| The command | 12.8, 15.0, 11.9; 12.6, 13.4, 14.4 | 7.0, 6.4, 5.7; 6.0, 6.0, 6.0 | 8 |
| The next month's | 17.6, 14.4, 12.6 | 8.4, 6.9, 6.1 | 8, **missed once** |
| With no checksums | 37.3, 27.7, 26.0 | 7.4, 7.0, 5.5 | 8 |
| Until committed | 18.4, 14.9, 13.4 | 6.7, 5.3, 4.9 | |
| Go | Not timed | 5.8, 4.3, 4.5; 4.9, 4.0, 4.1 | 8 |
| TypeScript | It had none. | 11.7, 9.3, 8.4; 7.3, 8.3, 7.7 | 8, **missed in four of six** |
| The command's statement | 4.3, 5.7, 3.7; 4.4, 4.1, 5.0 | 5.9, 5.1, 4.1; 2.9, 3.1, 3.5 | 5 |
| Go's statement | Not timed | 5.3, 3.9, 4.0; 2.6, 3.7, 3.0 | 5 |
| TypeScript's pages | 2.2 for 20,000 rows, once | 6.3, 5.3, 4.3; 4.1, 4.2, 4.2 | 5 |

The first three statements of each row came before the node's faster pages, and are why those were built. The same library then took 2.7 to 4.0 s against the earlier release's nodes. What had made the newer nodes slower was not found.

## The payroll in TypeScript

One `pay` for each row would rewrite the book's list each time, and fetch a proof for each. A port of Go's book would be most of that wallet again. So `payMany` needs a date, and goes only by the ledger's table. It signs a row from the second of an anchored proof that shows it open, and closes it by another. It names rows and follows their attempts as Go does, so each can finish the other's run. It refuses what would need history.

Its first version kept nothing. A tester, a model, pointed out that a row which is changed while its payment is open would then pay twice over. The store now notes the keys that were sent.

JavaScript has one thread, so each microsecond of a row is 0.1 s. WebCrypto signs on other threads, and only one signature in each post is checked. The hash reuses its buffers. Checking that a payee is a point of the right group takes about 0.2 ms even in heaps, so only payees with no account are checked: a slip does not lead to an address that has one.

## Options that were not built

- **A compact book,** with a few dozen bytes for a paid row, would take most of the remaining second or two. But the earlier release could not read it, so a wallet could not go back.
- **Planning once** for the preview and the run. A person may take minutes between the two, and a plan now costs 0.25 s.

## What is still slow

- In TypeScript, 100,000 payees with no accounts took 37 s. The last section has what became of that.
- Each payroll parses and rewrites all earlier ones in the book. The second took 0.3 to 1.4 s longer than the first, and a twelfth was not timed.
- A node reads each row of a page from its file alone, which is 0.8 s of a statement.
- `/unanchored` and a search by `reference` take 25 to 30 ms for a very busy account.
- `ProvenAccount` still asks the anchor on each call. That is what makes its answer no older than the call.

Porting the payroll also found [a wrong answer](bugs/rows-with-one-key.md).

## Once each row's payment had to be proven

The second fix of that wrong answer makes a payroll read and prove all of its rows. In TypeScript that added about 3.5 s. The work below won back only part of it, so **TypeScript is slower than before, and misses the 8 s in every run.** All runs shared four cores of a machine that other work kept busy.

| Seconds, in alternate runs | `7757f6f0` | Now |
|---|---|---|
| Go | 5.6, 5.9, 5.4 | 5.9, 6.9, 6.4 |
| TypeScript | 8.9, 9.4, 8.4; 10.0, 9.9, 11.7 | 9.8, 10.5, 10.8; 12.4, 12.7, 13.1 |
| TypeScript's statement | 5.0, 4.9, 5.2; 5.2, 5.9, 5.5 | 3.9, 4.6, 4.1; 4.4, 4.7, 4.6 |

Go reads each second's payments from both ends at once. Without that, the same three runs took 6.8, 8.2 and 6.5 s.

TypeScript's steps ran once each, and each includes those above it. The machine's noise was over a second, so **these runs do not show what any one step gains.** The last column compares two profiles, of the first row and of the fifth.

| Step | Payroll | Repeat | Statement | In the profile |
|---|--:|--:|--:|---|
| The fix alone | 12.7 | 8.0 | 4.6 | The thread is busy for 9.5 s |
| Numbers are quoted only if `JSON.parse` would change one | 11.5 | 5.7 | 3.5 | |
| Only the rows' places are read from a page | 11.8 | 7.0 | 5.0 | With the step above, parsing fell from 1.4 s to 0.7 |
| The first rows are proven while the last become final | 13.1 | 6.3 | 4.1 | Idle time fell from 2.3 s to 1.8, but the table is read twice. It may gain nothing. |
| Cheaper posts, hashes and Merkle joins | 10.5 | 5.3 | 3.8 | Hashing fell from 1.8 s to 1.4, and the thread is busy for 7.6 s |
| Calls overlap, and one signature of all posts is checked | 11.3 | 5.6 | 3.8 | Those checks had been 0.24 s |

The bottleneck is the one thread, and no part of it dominates. One run spent 1.7 s to read and name the rows, 0.9 to check the payees and the balance, 3.6 to sign and post, and 3.6 to prove. Signing alone needs about 5 s of CPU, so the floor on four cores is about 4 s with the wait for finality. Coming near that needs workers, or a call that proves many payments by their IDs without their pages. Neither was built.

**New payees.** The curve check now runs in WebCrypto. X25519 with the scalar 5L − 1, where L is the main subgroup's order, gives back exactly that subgroup's points unchanged. That takes 43 µs an address, and brought the payroll from 25.0 s to 14.8, in one run each and together with the last step above. Skipping the check for addresses with a checksum would be faster, but a program may have given a mistyped address its checksum. It was a wrong guess that the 37 s were all the wallet's: with the fast check, the default ration of new accounts still made two runs take 28 and 39 s.
