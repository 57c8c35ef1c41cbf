# Cold joiners

**Problem.** With over a third of the new stake empty at the deadline, the reset wait was 41 s. Tuning the replay, which the second half
of this page records, brought it to 15.9 s on 150 machines. For 13 s of that the joiners' cores were full, verifying what the warm nodes
already held, and that grows with depth. The target is 5 s at any depth.

## Borrowing the state

[protocol.md](../docs/protocol.md#joiners-borrow-the-state) has the rule and its argument. The roofline is the state's 192 MB, which take
1.6 s at 1 Gbit/s, and two blocks. On 150 machines, with 2.5 million payments rolled back and each machine held to 1 Gbit/s, one run gave **4.76 s**. It came before senders had owners, and before history yielded to late blocks.

| After the deadline | What had happened |
|---|---|
| 0.1 to 0.3 s | The joiners had started. Opening took 50 ms, where reading the opening balances had taken 1.6 s. |
| 0.4 to 0.7 s | They had over a third's word, and asked for the state. |
| 4.0 to 6.6 s | Those of the farthest region had it. A quorum needs only the quickest. |
| 4.1 s; 4.75 s | The carry committed; the first fresh batch did. |
| 13 to 20 s | They had verified the orphans. The p99 to a final receipt was 18.8 s. |

So the fetch takes twice its roofline. One joiner's trace in a later run shows why: 0.85 s before bytes flow, 2.3 s at up to the link's rate, then a tail
from the busiest sources, and 0.6 s to index and copy the state. Two-thirds of its busy time was the kernel's, for tunnels and fresh pages. I blamed the first 0.85 s on
each source freezing its copy when first asked, and made them freeze it at the reset if a quorum needs joiners. **The next trace still showed about 1 s,** so that gain
is not shown. That run was at 100,000 a second, where the sources are busier.

On one idle machine without IFMA, `reset-cold-third` gave 4.04 s in one run, and a p99 of 41 s to a final receipt. `reset-cold-set`, which must replay, gave 34.5 s there.
No depth of 10 million has been timed: that machine could not take the load that leads up to it. In the simulator 10 and 70 blocks both stay under 5 s, where the longer replay would take 16 s.

### Choices

| Question | Options | Chosen |
|---|---|---|
| How does the anchor know that a quorum holds the orphans? | A flag in the header, which changes every block hash that clients check and fails once a flagged stretch outgrows one proof. A certificate for each carrying block, on which signers would seldom agree while a replay moves the tip. | Each validator's newest signed height, which rides in its status. The anchor's log is unchanged, so old logs replay and no reader changes. |
| Are the skipped orphans verified later? | On their hashes alone, which should take about 3 s and not 13 ([patch](alternatives/backfill-by-hash.patch); not timed). | In full. I built the other first, and it passed every attack that I had written. But a hostile third could then get a false state anchored with honest joiners' votes and custody, where that had taken two-thirds, and the false batches would have counted as verified in the next fork. |
| Is the state synced before the first vote? | Yes, as first planned: 192 MB more on the critical path. | No: it is saved just after the carry. Safety needs only the fresh batches and custody on disk. A power cut in between costs a second loan or a replay. |
| May a joiner vote on the carry before it has the state? | It would save one block. | No. The chain could then take a tip that nobody who is up can build on. |
| How long does a loan count? | For good, once taken. | Only while over a third vouches, or once the chain has taken its tip. Otherwise joiners would insist for ever on orphans whose holders are gone. |
| When does history come? | After the carry. That halted a thin graph, where a needed voter's only source was a borrower. | After the carry or 2 s, and then while blocks are on time. |

### At 100,000 a second

Missed. The chain stands still for 5 s before the deadline, since the absent joiners' registrations are due, so a million payments wait when it resumes. One run of each on 150 machines, at different depths:

| | Rolled back | Time between the first blocks | Committed in the first 20 s after the carry | Reset wait |
|---|---|---|---|---|
| History at once | 1.5 million | 2.2 s | 0.7 million | not judged; the longest wait passed 44 s |
| History yields to late blocks, for 30 s at most | 3.5 million | 1.3 s | 1.9 million | **27.7 s**; p50 6.5 s |

In the first, the joiners' cores were full, and every block waited for their votes. In the second they had room, and the limit was the payment path: the first five batches held 39,000 to
111,000 while runs held up to 600,000, and some senders waited 40 s. Yielding has a price, which is that nothing more became final for over 45 s.

### Rounds lost to joiners

A joiner that lacked the orphans proposed only an idle block, and only when that was due. Voters gave it 400 ms from the round's start, which had passed by the time that a quorum
was ready. A failed round then made the next proposer wait out the idle pace too. In the simulator (`cold_turns_test.go`, 40 seeds), from a ready quorum to the first fresh batch:

| | Mean | Worst | Rounds lost |
|---|---|---|---|
| Before | 662 ms | 1,597 ms | 25 |
| A cold proposer offers the carry that a quorum holds, or passes its turn on at once | 452 ms | 980 ms | 6 |
| And the 400 ms count from when it began to lag | 390 ms | 696 ms | 0 |

A joiner that may not sign yet still loses its turn. Not waiting for one that has said so for 400 ms took the mean from the deadline, with views 4 s apart, from 2.3 to 1.9 s.
Not waiting for it at all gained no more, and cost two rounds after a power cut. The idle block after a failed round now goes at once, which one run on real processes showed to cost 0.9 s.

### A saved head

The file that saves a loan also spares a restart its replay. It is written when the checkpoint has stood for 10 s and the unanchored payments outweigh a snapshot.
**It did not shorten the power cut on 150 machines:** 5.50 s in one run, against 5.10 s before. The first fresh batch came at 3.0 s, since a node took
3.7 s to load the opening balances and the head from a cold disk, and the last payments came 2.5 s later still, after the clients' back-off. A head of balances alone, 64 MB on the anchored state's addresses, was not built.

## The replay

It remains for when under a third is warm.

### The roofline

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

### What each change gained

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

### The checkpoint's own state

The last periodic snapshot can be 3 million payments older than the checkpoint, which would more than double the work.

| Option | Verdict |
|---|---|
| Serve pieces from the anchored state in memory | Not built. That state moves on as soon as part of the carry is anchored, so it needs a frozen copy, and it does nothing for a restart. |
| **Write a snapshot when the checkpoint rests for 10 s, or a reset goes back to it** | Kept. Held proofs give it time before the deadline, and after a power cut the nodes too replay only the orphans. |

In `reset-cold-hostile-twice` the state was fetched and installed in 1.8 s, while the first orphans were being checked.

### Not taken

- **Checking only the last batch's ledger root** would save about 1.1 s. But a hostile old quorum could then certify a batch
  that cold nodes accept and warm ones refuse, and any batch can become a checkpoint's tip.

## A loan does not have every account

Random seed 89000972 left two borrowers voting for ever without a ledger of their own. They asked for the orphans with all accounts by index, since a loan was thought to have every account that those name. Three batches named one that it lacked, and each copy was taken for a wrong body, 5,000 times over. By reading, a failed payment names a payee that it does not open, and a later batch may. A skipped batch that can't be read is now asked for with its accounts in full.

## The final runs

On 150 machines with owners, the cold third's reset wait was 4.58, 9.51 and 9.72 s, and 4.90 s from keys alone. The carry committed after 3.6 to 3.9 s in all four. In the two slow runs a part of the queued payments came about 5 s after the rest. Those runs kept no debug logs. We guessed that they had gone to owners that the reset removed or that were still cold. That was wrong: see below.

At 100,000 a second, a build whose borrowers did not yet yield gave 42.0 s, with none lost. Two heights each lost three rounds, 12 s in all: the joiners voted late while they verified orphans, and proposed over a second late. The backlog then drained at about 170,000 a second.

## Runs that joiners missed

Two more cold thirds gave 4.63 and 4.73 s. Then one with 10.3 million rolled back gave 9.64 s, although the carry committed after 3.5 s, just as at a quarter of that depth. This run kept debug logs. At the first fresh batch a warm node held 1,705 live runs and a joiner 236. The next batches took 262 to 1,078 payments, until those runs all ended 5 s later.

The chain had been busy just before the reset, so owners went on spreading while the joiners fetched the state. A joiner drops runs until it has a ledger. So no quorum could confirm them, and they waited to be recalled. A chain that had been quiet for 5 s spreads no runs, which probably explains why only some cold thirds were slow.

| Option | Verdict |
|---|---|
| Joiners keep runs while they load | They still lack those sent before they started. |
| Owners recall their runs when a quorum returns | Every warm node checks them twice, and the first copies become debt. |
| Send runs again to any peer that catches up | In overload, slow nodes would get up to two batches of copies each time. |
| **Each run remembers who could take it. If those are no quorum, its owner sends it to others once they can.** | Kept. It sends nothing while a quorum has heard, and each run once to each peer. |

| | Without | With |
|---|---|---|
| Simulated, four seeds: of the payments made during the fetch, those unpaid 2 s after the first fresh batch | 91, 45, 1 and 42% | 2, 11, 1 and 15% |
| A cold third at 100,000 a second: reset wait; back to normal | 20.2 s; 36 s, on 150 machines | 9.9 s; 15 s, on 30 |

The second row changes the machines too, so it does not give the gain by itself. On 30, the first fresh batches held 38,000, 267,000, 236,000 and 321,000. On 150 without it, the first six held 30,000 to 82,000.

## Depth, and a wholly cold set

On 150 machines, with one run each:

| | Rolled back | Until those are back | Reset wait |
|---|---|---|---|
| Borrowing | 2.5 million | 3.6 to 3.9 s | 4.6 s at best |
| Borrowing | 10.3 million | 3.6 s | 9.6 s, as above |
| Replaying, with all 75 cold | 2.6 million | 16.4 s | 21.3 s |

On one faster machine with eight nodes, a wholly cold set replayed 10.4 million in 21.4 s, for a reset wait of 22.4 s. There `reset-cold-third`, which borrows at 2.4 million, gave 1.83 s.

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

1. Nodes that have verified and stored the orphans *vouch* for their tip.
2. Once over a third of the new set's stake vouches for one tip, the joiner fetches that state, and checks it against the batch's ledger root. It refuses a state that is implausibly large beside the anchored ledger. With fewer vouchers, or if it has a ledger and lacks few orphans, it replays the orphans instead.
3. The joiner votes on the carry, and checks every fresh batch on the borrowed state. It answers no client.
4. A block after the carry has ended, or if the carry stalls, the joiner fetches the orphans and verifies them in full, giving way to votes at first. It starts from a snapshot, which lenders send as edits to the loan, or else from the opening balances. Then it answers clients, and signs that it has *custody* of the orphans.
5. The anchor takes a carry only with a quorum's custody. The fork block anchors without it.

**Why it is safe.** One voucher is honest, so the borrowed root is true. And nothing that lasts rests on the loan: a node keeps, serves, announces, vouches for and signs custody of only what it has verified itself. So as many honest nodes hold an anchored batch as ever, and a hostile third that lends a false state can't get it anchored.

**Why it makes progress.** A connected quorum of honest validators includes a voucher, who can supply the orphans. These rules cover the other cases:

- Until the chain has taken the loan's tip, and again after each reset, the loan counts only while over a third of the stake vouches for it.
- If a quorum is present for 53 s and no orphan comes, the validators that lack the carry ask for [a renewal](../docs/starting.md#a-new-fork-for-lost-records). That reset goes on without the orphans. So does one that they ask for after 95 s of downloading from holders with a third of the stake or less.
- A node that lacks the ledger takes any block that has a prevote quorum. The first such quorum has checked the block, so a lock need not wait for a replay.
- While any validator lacks the ledger, an idle block follows each failed batch, whatever the others claim to hold.
- A joiner that loses power borrows again, or replays.
