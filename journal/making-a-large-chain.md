# Making, loading and checking 200 million accounts

## The problem

A node could hold 200 million accounts, but nothing could make such a chain or load it. Its accounts file would take 15 GB, on test machines with 22. Working out the genesis root loaded the whole ledger. A launch read its balances as a spreadsheet, whole, and refused over 4 GiB. The load listed every address first, in 6.4 GB.

## A test chain's opening

| Option | Why it lost or won |
|---|---|
| Text, as before | 15 GB on each machine. |
| A binary snapshot at height 0 (on paper) | 9.6 GB on each machine, those that only send load included, and a second kind of snapshot in the store. |
| **The file names a family, a count and a balance** | No disk. `testnet` and the first start each derive the wallets. Chains of up to 10 million keep the text, which is faster to read. |

## What it costs

These are single runs on four cores of a shared machine, with IFMA.

| | Accounts | Time | Memory |
|---|---|---|---|
| `testnet` | 20 million | 12 s | 46 MB |
| `testnet` | 200 million | 119 s | not measured |
| A first start, until ready | 200 million | 132 s | 15.0 GB at its peak, under the load that followed |
| `launch assemble`, from a plain export | 50 million | 130 s | 3.1 GB |
| `launch verify` | 50 million | 9 s | 37 MB |

The root is now hashed as the accounts pass, so it can't notice an address that is listed twice. A bundle's addresses were always sorted, and `verify` now demands that, which rules it out.

## A launch of 200 million

[The manual's steps](../docs/launching.md) ran once, with one validator and a plain export of 13.8 GB. They had four cores of a busy machine, and `assemble` gave way to other work on them.

| Step | Time | Peak memory | Longest silence |
|---|---|---|---|
| `assemble` | 648 s | 11.4 GB | 30 s |
| `verify --balances` | 119 s | 11.5 GB | 4 s |
| A validator's `join` | 49 s | 0.06 GB | 12 s |
| The first start, until ready | 71 s | 13.6 GB | not measured |

Reading the export took 575 s of `assemble`, nearly all of it to check that each address is a point of the curve. `verify --balances` used to repeat that check. It now only compares, and so read the same file in 46 s. Sorting, comparing and copying used to print nothing. The check could use the vector lanes that signatures do, but a chain is launched once, so that was not built.

## The load and the check

- Above 16.8 million wallets the load derives a payment's two addresses as it signs. The load and the check of 3 million payments among 200 million wallets peaked at 4.6 GB.
- A large chain's wallets are poorer, since the supply must fit in 64 bits. Amounts shrink with the balance, or a busy payee would in time afford an overdraft.
- After a reset, the search for lapsed orders went through every payment of the run twice a second, under the clients' lock. It now goes through those that are not final. That was found by reading, and not timed.
- The first run at 200 million had one node and the load on the same four cores. It was overloaded, committed 48,000 of 100,000 a second, and reported one payment lost. That was a stop by the busiest wallet, which had made another a second earlier with the same short hash of its series. The ledger was right to refuse it. By arithmetic a third of two-minute runs at that rate would meet such a pair. **So above 20,000 a second the busy wallets make voids in place of stops,** and all figures at such rates use that mix. The check still can't judge a true collision.
