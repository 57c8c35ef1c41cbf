# Many rows, and many reads

## The problem

A statement of 100,000 rows took 45 s, and the payroll behind it over 22. One more payment from that wallet took 4.4 s. A follower with two cores gave 2,200 proofs of a balance a second, and about 150 proofs of payments from batches of 100,000. Profiles and the code showed these causes:

- Each row fetched and checked a proof of its own, with the anchor's signature.
- Each proof visited the replica's loop, and all proofs shared a limit of 1,000 a second for each core.
- A node kept whole receipt trees, of 6.4 MB for such a batch, in a cache of 16 MB. Most proofs hashed a batch anew.
- A payroll checked each payee three times, which was 45% of the wallet's CPU. A block took at most 8,192 of its rows.
- Each command parsed the whole book, of 164 MB.

## What changed

All runs were on three cores of a machine that other work kept busy, with a load of 20 to 60 on 32 cores. Two nodes and the anchor shared those cores with the wallet. So CPU times are firmer than waits. The steps were timed once each.

| Change | Its own gain |
|---|---|
| A payment's proof covers 500 more rows of its batch, and a statement's pages grow to 1,000 rows | The statement went from 46.8 to 6.2 s, and from 36 to 4.8 s of CPU. |
| A statement reads its witnesses at once | From 6.1 to 3.9 s |
| Paid rows and their records go in an annex of the book's file, which is checksummed but parsed only on demand | One payment went from 3.9 to 0.1 s of CPU. A new wallet needs 0.04. |
| Windows of up to 32,768 rows, signed on all cores | The payroll went from 20.8 to 11.9 s. |
| Payees are added up in random heaps, and only the sums are checked for torsion | Their checks went from 9.3 to 1.9 s of CPU. |
| Proofs visit the loop once a block, and have lanes of their own | A balance went from about 200 µs of the node's CPU to between 63 and 89. |
| A node keeps a tree only above groups of 64 entries | With the change above, a payment's proof went from about 10,000 µs to between 142 and 174. |

Old and new ran alternately:

| | Before | After | Target |
|---|---|---|---|
| The payroll to final, in s | 22.6, 36.8, 25.5 | 12.1, 18.6, 13.1, 12.1 | 8, **missed** |
| Its wallet's CPU | 21.1, 22.7, 21.6 | 13.4, 12.0, 13.2, 11.5 | |
| Its statement, in s | 46.8, 44.1, 42.2 | 3.9, 3.9, 4.5, 4.5 | 5 |
| One more payment, in s, with blocks 1 s apart | 4.4, 6.2, 5.7 | 0.9, 0.4, 0.9, 0.9 | 0.2 to 1.0, as from a new wallet |
| The first undated order after the payroll, in s | 6.1, 7.0, 6.9 | 3.0, 4.0, 3.0, 3.0 | The same, **missed** |
| Balances a second, on two cores | 2,162, 2,232 | 12,981, 13,428, 13,462 | 10,000 |
| Proofs a second from batches of 100,000 | 150, 98 | 6,221, 6,044, 6,130 | 5,000 |

The reads ran for only 2 or 3 s, so they include the limiter's burst. The limits hold them to 12,000 and 6,000. One run of the old reads was lost, since its devnet had not started.

## The roofline

A balance needs a read and a write on a socket, which took about 18 µs here. So a core could give 55,000 a second, and gives 11,000 to 16,000. JSON is a fifth of the cost, the ledger under a tenth, and most of the rest is Go's HTTP server. Checking such a proof costs a wallet more than making it costs the node.

A payroll needs 1.2 s of CPU for its signatures, and five blocks. About 7 s of its work is still on one core: it is planned twice, and each row is written to the book three times, in JSON.

## Options

- **Proofs inside each page** would save a round trip. But watchlists and scans would each need their own, and a second witness would prove the same rows again. As part of one payment's proof, the rows use its checks of the block, the anchor's key and the ancestors unchanged. Only that was built.
- **Remembering the payees that had passed** cut their checks to 3.8 s, but kept 10 MB for good. The heaps are faster, though they run three times. A lone bad address is always found. Several can cancel, at most once in 2^48.
- **A file for each payroll** would spare the reading of 84 MB, which still grows with each large payroll. But a backup of the book would no longer be one file. It was not built.

The wrong guess was that the payroll waited for the wallet's CPU. Taking 5 s of that away gained under 2 s, since its windows set the pace.

## What is still slow

[A later entry](a-payroll-in-seconds.md) takes up the payroll, and all but the last of these.

- The first undated order after a payroll reads that payroll's records from the ledger again.
- A payroll that waits only for `committed` proves each row alone, as does a wallet that rebuilds its book from history.
- A payroll looks up each payee that has no checksum, and every payee if the chain has an opening fee. The runs above had `--as-read` and no such fee.
- `ProvenAccount` asks the anchor for new terms on each call, so the anchor bounds the reads of wallets that use it.
