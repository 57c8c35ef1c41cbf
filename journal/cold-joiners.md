# Cold joiners

**Problem.** With over a third of the new stake empty at the deadline, the reset wait was 41 s. The target is 8 s, with
2.4 million payments and 4 million wallets, on two cores and 1 Gbit/s.

## The roofline

| For 2.4 million payments | Bytes | Core-seconds |
|---|---|---|
| The opening balances | | 0.9 |
| The checkpoint's state, if it is not near genesis | 192 MB | about 1.5 |
| The orphans, as stored; packed | 386 MB; 190 MB | 0.5 to unpack |
| Signatures, at 1.75 µs on a busy machine | | 4.2 |
| Each batch's ledger root, at 2,500 payments a batch | | 2.3 |
| Executing, the batches' own hashes, the index, the disk and the links | | 3.7 |

The core-seconds are from profiles, but for the state's. The link needs 1.5 s, or 3.1 s with the state. Two cores need
5.8 s, or 6.6 s. So the cores are the limit, and the aim was to keep both busy from the first second.

## What each change gained

One empty node with two cores fetched 2.47 million payments in 1,000 batches from two others, over loopback on a shared
machine. Each row is one run, from its start to the last batch stored.

| | Seconds | Core-seconds | Load on 32 cores |
|---|---|---|---|
| Signatures in lanes, the wide window and checks in turn | 14.0 | 21.2 | 10 |
| And the ledger hashed in lanes, packed bodies, and signatures of several batches checked together | 9.4 | 14.4 | 9 |
| And a sync for each 4 MiB in place of each batch, and the accounts file read on two cores | 7.0 | 11.9 | 29 |

The profiles part the second row. Hashing in lanes took 2.9 core-seconds where it had taken 6.4. Checking 16,000 signatures together
saved only 0.3, far less than I had guessed, because half of a signature's cost is decompressing its points. Packing costs
the joiner 0.5 core-seconds and saves it little on loopback. It is kept for real links, where a third of the set is
downloading at once: each of 100 holders then sends 95 MB of orphans, and not 193 MB.

The network's part was measured in `flight_test.go`, a model of 99 sources 0.1 s away with cores that take no time. Its link
needs 3.09 s at 1 Gbit/s. Each row takes one thing away.

| | 1 Gbit/s | A fifth of the sources stall | 100 Mbit/s |
|---|---|---|---|
| As built | 3.25 s | 3.86 s | 31.0 s |
| The old window of 32 batches | 3.25 s | 35.3 s | 31.0 s |
| One source drawn, not the least owing of six | 3.25 s | 4.57 s | 31.0 s |
| No limit on the bytes on order | 3.21 s | 3.76 s | never ends |

So the window matters only against stalls: it must hold a timeout's worth of work. The limit on bytes is what lets it be
that wide, since a slow link would otherwise time out on everything.

I first planned a cap on each peer's open requests. With the large validators full, the cheap seats would then have got
every request, and each wave of them would have cost a timeout. Drawing six by stake bounds their gain at six times their share.

## The checkpoint's own state

The last periodic snapshot can be 3 million payments older than the checkpoint, which would more than double the work.

| Option | Verdict |
|---|---|
| Serve pieces from the anchored state in memory | Not built. That state moves on as soon as part of the carry is anchored, so it needs a frozen copy, and it does nothing for a restart. |
| **Write a snapshot when the checkpoint rests for 10 s, or a reset goes back to it** | Kept. Held proofs give it time before the deadline, and after a power cut the nodes too replay only the orphans. |

In `reset-cold-hostile-twice` the state was fetched and installed in 1.8 s, while the first orphans were being checked.

## Not taken

- **Checking only the last batch's ledger root** would save about 1.1 s. But a hostile old quorum could then certify a batch
  that cold nodes accept and warm ones refuse, and any batch can become a checkpoint's tip.
- **Taking the carried tip's state on the word of a third of the stake** would take about 3 s in all, by the table above. It was not
  built or measured. A quorum would then vote for data that it does not hold.
- **Linking before the opening balances are loaded** would overlap about 0.3 s of handshakes. The load itself keeps both cores busy.
