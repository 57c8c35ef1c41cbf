# Overload and congestion, with runs

**Problem.** Offered twice its limit, the cluster committed half to two-thirds of it. After a 25 s stall on links of 40 Mbit/s, blocks came over 10 s apart, and batches swung between full and a sixteenth, since each height forgot the last. Runs alone cured neither. Every run here is single, on a machine that other work kept at a load of 25 to 85, unless it says otherwise.

## Offered twice the limit

The first version, on six one-core validators, fell from about 125,000 a second to 25,000, and stayed there with idle cores after the load had stopped. Under overload nearly every wallet soon has a refused nonce, so most new payments are behind a gap. They filled each origin's window, and the payments that could have committed had no room.

The CPU of a shared machine was too noisy for more, so `bench/scenarios/overload-twice.toml` makes `max_batch` the limit: 20,000, with 40,000 offered. Its wallets are as few, for the rate, as 4 million are at 400,000.

| Change, each on top of the last | Committed, of the limit |
|---|---|
| Payments behind a gap get only a part of the window. A payment counts as waiting from when it became due. | Full blocks for 22 s, then as little as 30%; 91% over 30 s |
| While congested, only nonces that their sender is about to reach are spread. | The same dips; 85% over 45 s |
| **Copies are not spread, and an origin gets its room back for them.** | Every block full for 40 s, twice; 98% by the clients' count |

We guessed twice at gaps, and the dips were copies. A debug line with each origin's room showed one that held 19,000 payments and got 500 a block. Clients send a payment again to another node after 2 s, a full queue is longer than that, and a copy never earned its origin's room back. The second change gained nothing that we measured. It stays because it saves checks, which a limit set by `max_batch` doesn't show.

The clients' resends are held to half of the offered rate. Once every wallet has a gap, only resends can commit, so in a long overload they bound the rate too.

On 48 separate 2-core machines, the first version fell from 125,000 a second to 85,000 when offered 200,000, and sent 215 bytes a payment. Its logs showed two more causes.

| Seen | Cause | Change |
|---|---|---|
| No part for 1.3 s, and then one of 115,000 to 290,000 payments | The proposer's patience had run out while it pruned, so all went in the last part. Picking, lining up and executing then ran in series. | A backlog goes in parts of 32,768, for up to 700 ms. |
| Runs went through relays, at twice the bytes | A window that opened made one large run, as if its origin were the only busy one. | Relays are for an origin with over twice its share. |

With those changes the 48 machines held 150,000 a second, and committed 117,000 when offered 300,000. Their logs showed three more.

| Seen | Cause | Change |
|---|---|---|
| The two slowest machines pulled runs by the dozen, and then whole batches, so everyone sent 140 bytes a payment | A node that trails never holds the head's batch, so it never pruned, and soon refused all runs. It stopped spreading too, which opened gaps for everyone. | It prunes before each batch that it executes, and goes on with runs until it is six behind. |
| Last parts of up to 431,000 payments, and rounds lost to batches of 524,288 | The last part read all that was left. And a round that failed before its proposal said nothing of the batch's size. | The last part is bounded too, a proposer waits for its own ledger, and streamed payments count as the size. |
| Runs held 900,000 payments, and each node 2 GB | Windows by stake came to four batches in all. | They come to two. |

## The size of a batch

| Rule | Why not |
|---|---|
| Halve after a failed round, for that height | The old rule, which forgets. It stays as an upper bound. |
| Work it out from batch headers, the same at all nodes | Proposers choose the times in them. |
| Shrink after any slow block | A hostile fifth would keep batches tiny, and so would a network that is slow whatever their size. |
| **Scale by how late a large batch was, but stay above 8,192 and above recent batches that were on time** | Built. |

After a failed round on a quiet chain, the limit first grew back by an eighth a block, so a burst half a minute later still met a small window. It now doubles while blocks are quick and under half full.

## Slow links

`bench/scenarios/slow-links-stall.toml` has 12 validators on 40 Mbit/s, and a stall of 25 s at 3,000 a second. These runs had 400,000 wallets.

| Version | Blocks after the stall | What the logs showed |
|---|---|---|
| The first, twice | Within 3 s | One or two nodes fell 20 batches behind. They were the first two proposers, and everyone had pulled a whole batch from them while they were still sending it. Each then lacked a few runs of the next batch, and pulled that whole too. |
| Go on pulling runs for 1 s after the commit, and leave a proposer that is still sending alone | One gap of 3.7 s | Backlogs had been forwarded during the stall, and a proposer spelled out 40,750 payments, though runs held many of them. |
| **Spell out at most twice what recent batches did, and prefer a run's copy** | At most 1.1 s apart | |

In `slow-links-return.toml`, 27% of the stake returns after 30 s to one-core nodes on the same links. The p99 over the run was 1.58 s, and the longest wait 2.16 s.

## A surge, and the seconds after a hiccup

On 150 two-core machines in three regions, the p99 at 100,000 a second was 1.47 s. But a step from 3,000 to 60,000 made payments wait up to 4.8 s, and after any hiccup the longest wait stayed over 2 s for about 10 s. A reset made payments wait 2.4 s. Three guards against overload were the causes.

| Seen | Cause | Change | Gain by itself, in the simulator (`surge_test.go`) |
|---|---|---|---|
| Batches of 6,050, 18,150 and then 133,711, while the first two had room | A proposer spells out twice what recent batches did, and leaves the rest to runs. But after a light batch an origin waited for 1,024 payments, which took 2.5 s at 400 a second. | An origin spreads once it holds over its part of what a proposer spells out, and at least two runs' worth. That is 64 at 150 seats. | The next batch takes all of a surge of 7,200 on 12 validators, and not 4,096. |
| A few payments in a thousand missed one block, until 10 s after the queue had cleared | One wait of 2 s made a node congested. It then held back a busy sender's nonces, whose gaps were only at other nodes, and cut its runs behind the lock that signature checks hold. | A node is congested only if its queue stood at the limit, since only refusals leave gaps open. | Two blocks after three lost rounds, a batch takes all 100 payments that a sender dealt to six nodes, and not 17. |
| The first fresh batch after a reset took about 33,000, and the rest waited for the next second | The block that ends a carry waited for nothing, so it went straight to its last part, which had since been bounded. | It streams a backlog like any other batch. | It takes all of 66,000 and not 33,000, and commits 12 ms later. |

The first cause is plain in the logs. The other two were inferred from the clients' counts and then reproduced, since no log says when a node is congested, and the reset's run kept no debug logs. We had also suspected the origins' windows and the batch limit. In the surge, origins spread all that they had as soon as they began, and the next batch took 133,711. With the first two changes, `overload-twice.toml` still committed 98% of the limit.

## What remains

- A node that is short of CPU takes in and refuses posts on the same cores that execute. Seven validators offered 150,000 a second through five of them had a p99 of 25 s when other work starved the machine, and 1.33 s a minute later.
- At 1,000 seats two runs' worth is 2,856 payments, so a surge that is spread evenly is still forwarded, and batches only double.
- Priorities act within one link. Nothing stops catching up on many links from sharing a node's line with runs on the others.

## Claims that lapsed in a slow height

On 150 machines that were offered 250,000 payments a second, rounds began to fail, and the payments in runs then grew from 1 to 2 million. Credit should have held them to two batches, or 1.05 million. An owner's claim on the second batch lasted 3 s from its last run, and an owner with no credit left sends none. So in a slow height each took the others' parts for unclaimed. A claim now stands for as long as the owner's runs take up its own part. In `TestASlowHeightGivesNoOwnerMoreCredit` one of 20 owners could spread three-quarters of a batch more, and now none.
