# A receipt outranks a timeout

**Problem.** Scripted attacks revoked receipts with under a third of the stake lying, in five ways. Each had the same root: something other than the certificate decided.

| Attack | What decided | Now |
|---|---|---|
| One lying reporter | A third of the reports was taken as enough | More than two-thirds, or 4.5 s |
| Idle blocks from hostile proposers; inflated `Held` statuses | Timeouts counted blocks and statuses, and the fourth gave up even what the node held | Held batches are never given up, and the clock reads no status |
| Retired keys | Their set was compared with the fork's own base | It is compared with the checkpoint that the reset went back to |
| A false holder | One bit in a status chose whom to ask | Batches are fetched by hash, from peers drawn by stake |
| A respend in mid-fallback | Proposers mixed borrowed payments with live ones | Voters refuse it |

Inflated statuses had only been suspected. `TestInflatedStatusesDoNotRunOutTheCarry` revokes a receipt on the old code. The other suspicion, that a faulty proposer could use up a holder's one answer for a height, went with the lending.

## Counting time by commits

Whole blocks are too coarse: idle blocks come every 1.2 s or so, and the first after 4.5 s could be at 5.7 s, with a fresh block still to come inside a target of 6 s. A plain clock is used up by a partition. So the clock runs, but for at most 1.5 s after each commit. `dead-old-set` on one machine had a reset wait of 4.59 s (one run), where the old rule gave 8 to 12 s.

A voter whose wait was not over at first sat on a fresh proposal until the round timed out. With a bare quorum that took 3 s, of which only 1.5 s counted, and two seeds in 1,500 went 10 s without payments. It now refuses as soon as its clock stops.

The cost is that a silent old set now gets 4.5 s and not 8 blocks. `TestResetInMidCarryStillWaitsForTheFirstOldSet` had let 6 s pass before its second reset, so it now brings that reset after 3 s.

Never giving up could deadlock if voters held different things and stopped learning. So a node goes on fetching what it has given up, repeats its report, and insists again on whatever arrives. It would also let a hostile old quorum extend the carry for ever by certifying more. A time limit on late reports was the first idea, but it revokes receipts when a holder returns while joiners are still cold. The limit is a count of late targets.

## Claims

Whole certificates to all would cost each of 1,000 nodes 88 MB (worked out). Claims alone add two hops whenever nodes differ by half a round. Each node therefore sends claims to all and whole certificates to eight peers, so one that a fraction *f* of nodes hold reaches a given node unasked with chance about 1 − e^(−8f).

In the simulator, with 20 validators and 40 seeds, the first fresh block came 0.51 s after the deadline at the median and 0.53 s at worst. The commit before had 0.53 s and 1.71 s.

Repeating the report through the ordinary broadcast was a mistake: it counted as the heartbeat, so votes were never re-sent, and three seeds halted.

## The fallback: everyone reads the orphans

| Option | Why not |
|---|---|
| Keep lending, but ask several holders and strike those that fail | Lent payments prove nothing, so a liar can lend the respend itself to an honest proposer. Voters can check nothing. |
| Only the proposer fetches, by hash | It needs to be told how far the fallback has got, and a liar can make it skip ahead. |
| The proposal proves that its batch is a run of orphans | Each payment would travel once, but a node that syncs past a proposal loses the position, and the proof must cover payments that were left out. |
| Carry whole orphans again | Impossible once a fresh batch has committed, since a batch names its parent. |
| **Every node fetches them by hash, in order** | Chosen. Each payment travels twice. |

None of the others was built. Holding every owed nonce would let live payments mix in at once, but costs about 400 MB for 2.4 million. A window of two batches costs 20 MB, and live payments wait until the window reaches the end. Most of them wait anyway, behind their senders' rolled-back nonces: before the holders returned, `fallback` committed about 400 of 3,000 a second.

A lone holder can't send 386 MB to each of 150 nodes, so nodes serve what they have lately read, and each waits up to a second for its turn in a fan-out of four. That has run on seven nodes only.

## How fast it is

`fallback` rolls back 2.55 million payments, with seven nodes of 2 cores on one busy machine. Each row is one run.

| | Payments a second | From the holders' start to the last payment | Reset wait |
|---|---|---|---|
| Lending, one block a second ([earlier](scenarios.md#what-limits-the-fallback)) | 36,000 | about 75 s | 108 s |
| By hash, with full batches back to back | 35,000 | 79 s | 105 s |
| And each signature checked once, and no live payments streamed meanwhile | 59,000 | 48 s | 75 s |

The guess that the block interval was the limit was wrong: a newcomer checked each signature in the orphan and again in the new batch, and a block took 1.9 s. With one check, a profile showed a newcomer using 1.9 of its 2 cores, and 65% of that on signatures. At 15 µs each, they alone take 19 s on two cores. So the target of 20 s needed a faster verifier, and [then more](bad-resets.md#the-fallback).

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

### The hold

While orphans are still to be read, no other payment enters, since nobody yet knows which nonces the orphans need. This *hold* is bounded:

- It lasts only while orphans keep coming, so a peer that merely claims to have them costs each node 4 s, once.
- Validators report their holds, and all of their holds together end after 12 s.
- Each owed payment that is read buys back 50 µs, if it can enter and its sender's own balance covers it. Any other payment costs a hostile old set no fee, so it buys time only out of the carry's allowance. Once the hold is over, a node rests between large readings of such payments, which leaves room in batches for others.

A large batch of owed payments is not sent over the links. Once a quorum has reported that it has read the next orphans, the proposer names them by their hashes, and every node executes its own copy. A voter that lacks an orphan pulls the batch whole, and after a failed round the proposer sends it whole.

### Reserving beyond a hole

A node reserves a bounded number of payments, since a hostile old set can make any number. A reserved payment buys its 50 µs in advance, and not again later. So if more payments lie beyond a hole than can be reserved, the reserved payments have bought a hold for the hole's whole wait. Once 16 s of that advance are used, they pass the hole even if it is slowly being filled.

### When a voter gives way

A voter may know of orphans that the proposers can't get, so it can't refuse for ever:

- It gives way after refusing 20 batches with no owed payment included between them, or six batches if that third of the stake is not with it.
- All voters also count, from the prevotes, the batches that fail because less than a third refused them. After six such batches, a voter refuses only while over a third of the stake is at work on the fallback and has not prevoted for the batch. So an old set can't use up one voter's refusals after another's. Payments that only drip in clear this count only out of the carry's allowance.
- While no owed payment is ready, each committed batch takes two off the count, so liars can't wear a voter down over many turns.

### Reports, targets and dates

- **Reports.** Each node tells every peer of its best prevote quorum and best commit from the old fork. Certificates from a set that the checkpoint had already replaced are ignored, since those keys have nothing to lose.
- **Carry.** The target is the highest certificate that extends the tip; the batch's number and hash break a tie. Proposers move the tip toward the target at once, as far as a quorum holds the orphans. Orphans from before the last fork wait for the reports, since that fork may have parted from them.

**No restore of the anchor can lose a fork that an honest validator has signed for.** The quorum that saved the reset in step 3 shares an honest validator with any [roll call](../docs/anchor-protocol.md#the-roll-call) of that set, and that validator hands the reset back. A status names the reset by its entry's hash, since a lost reset and a later reset can open forks of the same number. A node names a reset only once its log is [fresh](../docs/starting.md#signing-and-start-up), so a restart can't make it go back on its answer to a roll call.

**Clients hear of a reset only once that quorum has saved it,** or once the node gets a block of the new fork. So a ready node's fork never falls. Until then its status, events and list of resets stay on the old fork, and [answers that the reset would change](../docs/api.md#receipts) wait. A node that starts with such a reset in its log is not ready meanwhile, since it has skipped the discarded blocks.

**A voter never gives up an orphan that it holds and knows a certificate for.** It prevotes nil on a fresh batch that would part from that orphan. Only a hostile old set can displace the orphan, with higher certificates. Voters may then have different targets, so each takes any certified carry that extends or outranks its own target. Each also reports its target, which the others fetch in turns, and at every other height the proposer offers the highest target that it holds.

This time passes only while the new fork commits, so a partition can't use it up. Nor can a node's own slow check of an orphan that proves good. The last wait runs at all voters at once, and the time that can be given back has a cap. That *allowance* is what bounds [a hostile old set](../docs/promises.md#a-hostile-old-set).

A voter passes over an orphan that is dated over 20 s ahead, since a hostile old set could otherwise move the chain's time on for good. Clocks may have fallen back since the orphan was made, so each node saves its time with every block, and reports the latest. A voter accepts a date that is borne out by its own saved time, by a time that over a third of the new set reports, or by the reset's time. It doubts no date from an old set that shares two-thirds of its stake with the new set.
