# A wallet is a book of orders

**Problem.** At `d42cbc8` no node gave a wrong answer, but wallets did. With an old copy of its record, a payroll paid 17,000 of 30,000 rows twice. After Ctrl-C, an unrelated payment sent 1,000 more rows of the wrong file. Nonces, claims, payrolls and outcomes were four records that could disagree, any call resent any other's payments, and a node's refusal freed a nonce. Four hunts each patched one path.

**Cure.** One book, one table of states (`client/testdata/book.json`, which TypeScript runs too), and one loop, the errand, behind `Pay`, `Settle`, `PayMany`, `Resume` and `Cancel`. Each change to the book is one line of its file, so a crash or a cut leaves an older book and never a mixed one. That turned three faults into one, which the comparison with the chain covers.

## Choices

Only the chosen options were built, so the comparisons are reasoning unless they have figures.

| Question | Options | Chosen, and why |
|---|---|---|
| What ends a payment? | Two nodes' refusal; only a proof | A proof. A node that saw the bytes may post them later, so "refused" could turn into "final". The usual refusal, an unknown sender, is found before signing. |
| Is a payment from `Sign` unsent? | Discard it on a cancel; race it | Race it. The caller has the bytes. It differs from `sent` only in that the wallet never posts it unasked. |
| A nonce that nothing will use | Wait up to 20 minutes; sign the blocked order again lower down; give it to the next order; a void | The next order if there is one, else a void, which costs a fee. Signing again lower down can pay twice. Only nonces that the book itself had are voided, or a false nonce from nodes would burn fees, and a reset's carry would be raced. |
| May a call resend another's payment? | Never; always; all but a stopped payroll's | The last. Never resending stalls a key after every crash. A payroll is what people stop on purpose, so a new order is refused until they say what becomes of it. |
| How to find unknown payments | Pages of history; one lookup a nonce | By nonce. It can't leave one out, and doesn't grow with deposits. It is slower for a long gap: 8,192 calls where 9 pages would do. |
| When to compare in a long payroll | Before each window; once, and after any lapse | Once. Another signer must then collide on a nonce, which is the sign to look again, and the payroll's own rows need no lookups. |
| History that is pruned | Assume that nothing matches; hold | Hold, and ask once. By default nodes keep about an hour, so assuming would make the rule void for a backup from yesterday. |
| An order that was awaited only to `committed` | Need a node's proof; infer it from the checkpoint | Infer it, when the anchor's signed checkpoint has passed the certified block on the same fork. It is the default wait, and the nodes will have pruned it by the next run. This rests the payer's own `final` on a quorum not certifying two blocks at one height, which [fate.md](fate.md) declined for receipts. `Receipt`, `Wait` and `History` still demand the anchor's proof. |
| An overdraft | Sign again when asked; close the key | Close it, or a repeated message would pay an order that its caller has refunded. A payroll makes a new order for the row. |
| Equal orders on two devices | Tell the copies apart by their signatures; draw the expiry | Draw it, now also when an expiry is given. An ID doesn't cover the signature, so a node could show each device the other's, and both would pay again. 1 pair in 600 remains. |
| One flag for all doubts | `--force`; a flag for each | One each. A monthly script always needs `--repeated pay`, and that must not also pay through an old book. For the same reason it is refused while the other payroll is unfinished. |
| The wallet's clock | Name it in the error; use the nodes' | The nodes' `Date` headers, as far as two agree. A lie can only make a payment lapse or be refused. |
| An archive and pruned nodes behind one URL | Tell operators not to; ask again | Ask again. A URL is probed once, and is known to be mixed when its first block falls. |

## The model test

`TestModel` runs the real client, with real proofs and files, against a toy chain in a `synctest` bubble. A seed fixes the calls and faults, but not how goroutines interleave. 1,500 seeds pass: `go test ./client -run Model -model-seeds 1500`.

It passed at its first run, which proved little. So ten faults were put into the client, one at a time, and four went unnoticed in 100 seeds or only hung the test. Two holes were in the model:

- It excused a double payment if *either* of the two could not have seen the other. The first never can, so two devices were always excused.
- Every failed write also killed the process. With a full disk added, it found a real fault: a proof that could not be saved gave a final receipt for an order that was still open.

| Fault put in | Seeds of 48 that now fail | A written case fails |
|---|---|---|
| `Resume` signs | 25 | no |
| A cancel needs no proof | 18 | yes |
| No hold rule | 17 | yes |
| Gaps are not voided | 11 | no |
| Pruned history is not held | 1 | yes |
| A checkpoint of any fork counts | 1 | no |
| A failed save is ignored | 1 | no |
| No new comparison after a lapse | 0 | yes |
| A `signed` payment is sent unasked | 0 | yes |
| The wallet's own clock | not counted | yes |

The test of released records found that migration waited for the lock which the starting payroll itself held. The TypeScript side found three more that Go shared: a stored payment from a lost book was not kept as unknown, a jump of the wall clock spoiled the nodes' time, and short calls never added up to the wait for an unsent payment.

## Cost

A payroll of 50,000 rows to `final`, on a devnet of four validators on one 32-core AMD EPYC machine. Each line was measured at another time, with three runs of each build: the median, and the range.

| Build | Seconds | `d42cbc8` beside it |
|---|---|---|
| First: 8 proofs at a time | 42.0 (35.9–43.0) | 29.4 (29.2–29.4), on a busy host |
| 64 at a time, half a window at once | 30.9 (30.8–31.1) | 18.5 (18.1–18.9) |
| The window filled as soon as rows end, and payees checked in parallel | 22.9 (22.7–24.8) | 18.1 (18.1–18.6) |

The first guess, too few proofs at once, gained nothing on loopback, and is kept for distant nodes. A trace then showed that the window was filled before the ended rows had left it. The book is still a quarter slower. It makes a preview first, and posts, proves and saves in one loop.

**Open.** Every process reads the whole book, which was 57 MB after that payroll. The next `wallet pay` took 1.8 s and 1.6 s of CPU, against 0.7 s and 0.04 s, since the release kept each payroll in its own file. That grows with every order, so a payer of millions needs closed orders moved to an indexed store.
