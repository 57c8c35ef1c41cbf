# Halts with under a third of the stake

At `d42cbc8` a client with no stake could stop the chain, and a few cheaper attacks could stall it. Each case below has a test in `internal/lab/sim` unless a package is named. Times are simulated, from one seed.

## Runs that no voter can get

A proposer named more runs than a voter would pull. A voter that lacked only runs took the batch to be arriving for good, and runs aged only when a batch committed.

The wait for runs now ends 1 s after the proposal, and the batch is then pulled whole. A proposer also sends its batch whole after a failed round, so that not every voter pulls it from one link. Both were made at once, and not measured apart. These figures are from before owners replaced that path.

| Attack | Wait for a payment, before | After |
|---|---|---|
| A client's rivals, `max_batch` 8,192 | over 2 minutes | 4.7 s |
| The same, with the default | over 2 minutes | 0.6 s |
| Hidden runs from a stake of 1 in 4,001 | over 5 minutes | 1.9 s |

## A silent reader in a flood

A proposer included what a quorum said that it had read. That quorum need not vote, and each round took a newer cursor, so a slow honest reader never caught up.

From round 1 on, the count is now the one from the start of the height. Round 0 keeps the present count: freezing that too would delay every registration by a block, for an attack that costs seconds either way. With 10 s epochs, two minutes bring 29 batches and no reset, where they brought 2 batches and 10 resets.

## A lock on a hidden batch

Half of a locked batch's backers can be liars, and each cost a try of 1.2 s. With 49 voters in need of it, the unluckiest took 10.8 s.

After one failed try, a locked batch is now asked of 16 backers at once, and the first block comes at 4.2 s. Asking a third of the stake would be sure to reach an honest one, but 50 copies of a batch of 100,000 payments are 750 MB, and share one link. That is slower than asking in turn. So the copies are held to 64 MiB, and only a locked batch gets them: any other can be given up for a smaller one. A hidden batch of 100,000 gets four copies a try, and by arithmetic costs one or two tries more. Pulling it in slices from many would end that, and was not built.

## Hostile turns before the first block

Four hostile turns put the first block after the fork block at 10.8 s. No rule with a drawn proposer can rule that out.

A voter can't tell a silent proposer from an honest one whose proposal is on its way, so a hostile turn costs at least the longest delay, and one more hop to change rounds: 300 ms at the promised round trips. Any draw that ignores who is honest can give the first 49 turns of 150 to liars, or any number if it draws with replacement. That is over 14 s with timeouts that no real network would meet. Shorter first rounds would only move the number of turns at which 10 s pass, and would fail honest proposers while cold nodes start.

A second block with no proposer would meet the letter, but so does the fork block, and neither brings a payment. So `docs/promises.md` states the bound and its chance, and the test holds the chain to those for 0 to 5 turns: 0.7, 2.7, 4.8, 6.8, 10.8 and 12.8 s. A second test counts 20,000 draws for three ways of splitting the hostile stake.

## Two suspicions, both true

- **Answers in envelopes were charged to the one who answers.** In `overlay.TestAnswersToOneAskerCrowdOutNothingElse`, answers to one asker had a relay drop the answerer's votes. Charging the addressee would let a liar drain its victim by sending junk. A budget for each pair alone would allow a set of 100 one envelope of payments in 30 s. So addressed envelopes have a share apart from votes, and behind it one for each pair.
- **A small validator had no share of reads.** Four seats could take each read that came free. Giving everyone a share of one would let 1,000 seats hold 1,000 batches in memory. A validator with no read under way now queues for the next.

## A false fallback

A follower that came back after all had pruned could not tell its stored orphans from batches that were carried. It offered them, and every node held back other payments to read them.

Ignoring whatever lies before a node's history would end true fallbacks too, when the holder is late. Keeping the carried batches' IDs would not help a node that jumped to a snapshot. But the ledger knows: in a carried batch every nonce is used. So a holder reads such batches in silence, and offers them once one brings a payment that is owed. The test has both cases.

## A hostile old set

The promises assumed that under a third of a discarded set is faulty, though replacing a hostile set is what a reset is for. A test now has the whole old set certify what it likes, in 13 ways, during the carry or after it. Agreement and validity held in all. Progress failed in four, which reading the code had predicted:

| The old set | Before | Cure | New payments held up, in all |
|---|---|---|---|
| dates a batch 30 minutes ahead | Holders insisted on it, and no voter would take it. | The carry ignores it. | 0 s |
| drips small batches into the carry | Each bought back a second, without end. | That time is a credit: as long as an honest set had to make orphans in. After three timeouts, a part of a chain is no longer insisted on. | 24 s; 40 s if it drips quickly |
| drips them into the fallback | Each bought back 100 ms. | The same credit | 15 s |
| commits an invalid batch before the deadline | Its followers stopped, and they were the new set. | A node stops only once such a batch is anchored. | 0 s |

A fifth way had passed by the luck of one seed, until a change to the pool moved the dice. Rival certificates at one position were ordered by arrival, so four validators split two and two, and refused each other's carries for 200 blocks, until the test ended. The tip's number and hash now break the tie; the unit test had given 10 targets for 10 orders. The same split was possible once the late targets were used up: in the machine's rig, each of four voters accepted only its own branch. So a higher certificate now overrules the batches that it parts from, even if it is too late to be waited for. Accepting any certified branch was rejected, since a lower round's prevote quorum could then revoke a receipt. A third form was then reproduced in the simulator: eight higher certificates with hidden batches filled every place but that of a node's own best commit, so it never fetched its peers' rivals. It now spends every other turn of its spare download on a better commit that a proposer has carried to. Payments are held up for 29 s there.

A fixed credit was rejected by arithmetic: 800 honest batches over a link of 13 Mbit/s need 70 s of it, and 3,600 need five minutes.

The fallback also kept every header that a peer served, so millions of empty batches would have cost memory for 70 minutes. It now stops at 131,072.

## Two resets in a row

A coalition seed found a receipt revoked with no wait having run out. Fork 1 had given up fork 0's orphans and committed a fresh batch. Fork 2's set still held those orphans, and carried them before it had heard of fork 1's batch: only fresh batches waited for reports. Orphans from before the last fork now wait too. They are fetched meanwhile, so it costs one round of reports.

## Why the simulator missed them

Its batches held 2 to 100 payments, its machines were free, and its clients were kind. The halt needs some 12,000 payments in one node's runs.

Costs go by what is visible from outside a node: signatures checked, payments stored, and messages with their encoded size. So they hold for any payment path. Charging each payment in a run, as a first sketch did, tied the rig to one message format. With these costs four nodes with a limit of 2,000 a second show the collapse of 150 machines: a minute after a burst they commit 600 a second of 1,200 offered.

A hostile client draws a habit, keeps it for one to five blocks, and draws again. A steady stream of rivals had not halted real nodes, so the changes matter. Nothing in it knows of runs or windows.

The first load seeds asked too much. Of 100, 8 failed on the path with owners, and most of those through the rig: its machines were so small that votes cost as much as payments, a set could shrink until it could not serve its followers, clients resent too slowly to deliver a burst, and a backlog of payments that pay counted as a failure. Seeds with costly machines also demanded payments within 10 s of a threefold overload, which is not promised. With those mended, all 100 pass.

With the same rig on the code of `d42cbc8`, 40 of the first 150 load seeds fail, 37 of them on costly machines. Seed 146 has free machines and no liar, and is the halt: after every fault and client has stopped, no batch commits in 2 minutes. With only the halt's fix applied, it passes. It was the one halt among 24 seeds tried that had free machines and large posts of rivals.

Two of the old mutants show in only 2 or 3 seeds of 400, so a fixed 400 would miss one of them after about one change in six. The script now goes on until the first catch, or 4,000 seeds. A new mutant, for the closing demand, triples the block interval.

One coalition seed then missed the first block's 10 s. The first guess, three hostile turns, was wrong: it had two, after a round that the heal came too late for. Its honest validators formed a tree with hops of up to 150 ms, so round trips were several times what promise 5 assumes. In such seeds alone, the first block now gets 2.5 s for each hostile turn, as later ones do.

The new seeds also found a carry that never ended. A node had borrowed the state and put off fetching the orphans until the carry's end, but was the only way for them to a voter behind it. It now puts that off for 2 s at most.
