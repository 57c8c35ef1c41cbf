# Keeping rounds together without gossip

**Problem.** Two hostile validators of 150 stopped the chain for good, in two ways (`round_skew_test.go`, `hidden_lock_test.go`). Both came from [the first design](consensus-core.md), which dropped Tendermint's gossip and argued only that nobody gets stuck. That was true, and not enough: liveness also needs honest validators to *enter* a round together, and its proposer to know every lock. Random faults never chose who hears what, so 100,000 seeds passed.

## Entering a round together

| Option | Skew | Cost |
|---|---|---|
| Precommit nil before leaving (the finding's patch) | up to a vote timeout and two hops | None, but the next proposal can still come after early nodes' timeout. It mends the instance. |
| Forward the mixed quorum that opened the round | one hop | A second kind of certificate, checked and sent by every node: 7 KB to each peer at 150 validators, 45 KB at 1,000. Not built. |
| **Wishes, joined at a third and granted at a quorum** (Bracha's amplification) | two hops | One integer in the status, and nothing to verify |

A nil precommit counts as a wish, so the common failure, a dead proposer, costs no extra hop. Only a node that has precommitted a block sends a separate one.

## Hidden locks

Waiting out the precommit timeout in every round, as the paper does, would add 500 ms to each dead proposer. The wait is only for the next proposer's benefit, so it moved there, and it ends early once everyone present has wished and claims no better quorum. Pulling the lock was considered and dropped: 49 liars that claim one would be asked before the one honest holder. So the holder pushes it, and only if the proposer's status shows that it lacks it.

Reading the machine for this showed one more fault. A locked node refused a re-proposal at once, while the prevote quorum that came with it, and would have freed the lock, was still being verified.

## Deadlines from the start of the round

The waits used to follow each other: 1 s for a proposal, 1.5 s for its batch, 0.5 s (or 2 s) for prevotes and 0.5 s for precommits, stretched by half in every second round. A hostile proposer could collect them all, over 3.5 s. They now count from one start and end at 2.1 s. The price is that an honest batch has 1.6 s to arrive, where it had 2.5 s.

Time spent checking stops the clock. Without that, on a starved cluster the liars' nil votes and the fastest third would make a quorum, and the round would end 200 ms later without the slower third.

## Slow networks

With a delay of 5 s the ruler sequence needed about 255 rounds. Doubling it would need 32, and could leave a round of 20 s running when an outage ends, which breaks promise 5.

The first idea was to time the gap from a node's own vote to the quorum. That feeds on itself: the gap includes others' waiting for a hostile proposer, so each longer timeout lengthens the next. Pings can't be inflated while a quorum is honest. They are sent only while a block is 3 s late or the last measurement was long. `TestSlowNetworkCommitsWithinAFewRounds` allows a block 12 delays.

## The draw

Rendezvous hashing of (fork, height, key) let keys with 0.8% of the stake take chosen heights. It had a second fault that no finding showed: a rota was a permutation, so after the large validators' rounds had failed in a partition, hundreds of tiny seats had every remaining round. Turns are now sampled by stake, in laps of four.

Seeding with the anchor's signatures was not enough. The proposer picks the cursor, each cursor is a new draw, and registering is free. The simulator's coalition then opened 19 heights in a row in 19 of 600 seeds.

| Idea | Why not |
|---|---|
| A ticket for each key, from its first registration | Register many keys, then move the stake to the one that wins next |
| Freeze the seed and stakes at an epoch's start | A newcomer gets no turn until a later registration, and a wholly new set has no proposer |
| **Let the cursor move once in 16 blocks** | Chosen. It does nothing for epochs of a few seconds, which the docs say. |

A wrong guess: the old grinding script was expected to fail cleanly. It looped for ever, because a key no longer enters the draw at all, except to order equal stakes.

## Missing links

| Option | Why not |
|---|---|
| Forward votes only | Statuses, surveys and reports also need a quorum, so a node behind NAT could still not start or carry |
| Tunnel links through one relay | A hostile relay can pass heartbeats and drop votes, and no choice of relay is right in every graph |
| Flood everything | n³ messages whenever one validator is down |
| **Signed envelopes, narrow until a stall** | Chosen. With one dead validator it costs each node one message a second. |

The list of addressees is signed, or a liar could replay an honest envelope to everyone at its sender's expense. The list of those already served is not, so a node remembers whom it has sent each envelope to, and a copy that claims all are served hides nothing.

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

### The headers behind the draw

A proposer must not be able to redraw the turns at will, so heights are grouped in stretches of 16. Once a block has included registrations, later registrations don't change a height's first four turns until the next stretch, except that a leaver's turn goes to another validator. So a node keeps the stretch's headers in memory whatever it prunes, and fetches any that it has skipped. Until those headers come it guesses those four turns, and still agrees on the rest.
