# Consensus: what differs from the paper, and why

**Problem.** Tendermint's liveness proof assumes gossip: whatever one honest node receives, all do. With 150 to 500 validators, gossiping votes costs far more than the 0.2 core we have, and sending them only directly breaks the assumption. Three known bugs in other systems come from that gap (a round's votes lost, a quorum shown to one node, restarts in mid-round).

## Rounds advance on positions, not on one round's votes

| Option | Cost |
|---|---|
| Keep and forward the mixed quorum that opened each round | A second kind of certificate (several values), saved and synced each round, and a way to pull it |
| Count a validator as having voted at a step once it has voted there *or later* | One integer a validator |

We took the second. Safety never depends on when a round is left. For liveness, the least advanced honest validator always sees a quorum at or past its own position, and nobody can be more than a round past a third of the honest stake. So re-sending each validator's newest two votes is enough, nothing about rounds is saved, and memory is flat however many future rounds a liar votes in.

Prevote quorums still have to travel, or a lock that only one node knows the reason for stalls the rest. A status carries the round of the sender's best one, and peers pull it.

## Votes are counted first and checked later

A single Ed25519 check costs about three times its share of a batch. Links are keyed by validator, so nobody can send a vote in another's name, and a bad signature can only be the sender's own. We count votes unchecked, check just enough of them as one batch when they make a quorum, and never check nil votes or late ones. A liar can force one slow pass a height, and is then ignored for that height.

## The lock lives in the signer's record

The first plan kept the lock with the round state in `data/`. Then a node whose data was wiped but whose signer was intact would have had to sit out a height, and one whose data was restored to earlier in the same height could not have known. The last precommit for a block *is* the lock, so the signer keeps it. The prevote quorum behind it is still saved, but only for liveness and the carry.

The record is one sector overwritten in place. Two alternating slots would survive a torn write, but a damaged newer slot looks the same as a torn one, and falling back would forget a signature that had left. With one slot, damage means "recovering", which is safe.

## Timeouts follow the ruler sequence

Growing timeouts break the 10-second promise after a long outage; capped ones never get through a slow network; resetting them by wall clock lets nodes disagree. Stretching round *r* by the number of trailing zero bits of *r*+1 is stateless, the same everywhere, unbounded, and short in half of all rounds.

## The proposer draw uses integers

Weighted rendezvous hashing needs a logarithm. `math.Log` may round differently between processors, and one differing bit would split the cluster on who proposes. A 24-bit fixed-point logarithm costs 24 multiplications a validator.

## How long to wait for a proposal's batch

One extra wait of 1.5 s for any proposal was wrong in both directions.

- A proposer that announced a batch and withheld it got the whole of it. The simulator found three such proposers in a row, and gaps of over 10 s between blocks.
- With 150 nodes on about 14 free cores, voters timed out part-way through checking. A profile showed about 2,400 signatures verified a second for 823 committed, and the backlog never cleared.

So the wait now depends on where the batch is: nothing extra if it is not arriving, 1.5 s while shards come in, and 8 s once only this node's own cores are being waited for. A liar can't use the last, because a batch that is all here takes a bounded time to check. We did not repeat the starved run.

## Guests

The first version trusted any peer's status and took a batch's body from anyone, since hashes would catch a wrong one. They did, but by then the wrong body had displaced the shards. Reading the code as an attacker found that, and that 32 guests claiming to have everything would draw nine requests in ten. The simulator had missed both because all its liars were validators. `internal/sim/guests_test.go` holds the cases.

## Since then

The way that rounds advance, the waits and the draw described here did not stand up to a hostile few. [rounds-without-gossip.md](rounds-without-gossip.md) says what took their place.
