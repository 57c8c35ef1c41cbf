# After a rush

**Problem.** A rush leaves the slowest validators seconds of work behind. If a site is then lost, the quorum needs them, and nothing commits until they have caught up. That cost [the card day](the-card-day.md) 20 s. [A limit on batches](a-batchs-limit.md) can't shorten work that is already owed.

## What a laggard spent its time on

A starved validator of four, with only AVX2 and half of its load in transactions, spent 38% of its time on signatures, 25% on the Ledger lane, 16% as an owner (which includes some of those signatures) and 5% unpacking. It checked each run as it came, for batches that would be final long before it reached them. It also stayed an owner and a proposer for 2.5 s after it fell behind.

## The rule

**A validator executes a batch before it checks the signatures, if that batch is final and a later one has committed.** While the next batch is such a one, it checks no runs at all. So a validator that can execute at the rush's rate stays about as far behind as finality is.

- It drafts the batch from the runs that it already has, so nothing more crosses a link. Unchecked payments stay within that draft, which may save only the anchored batch. That batch's ID covers every signature's bytes.
- It makes the checks up later, a lot at a time, when it is level and the others are a quorum without it. A forgery stops it, as before. A restart forgets what is owed.
- One that has worked on committed batches for a whole second, and still lacks three, says at once that it is slow.

### Why final, and not merely committed

A commit shows that over a third of honest stake has checked the batch, but only while under a third lies. The promises also hold when a whole old set is hostile, as long as it anchors nothing. A validator that had trusted such a set's commit would vouch for a forged payment in the carry, and a restart would have to remember which batches it doubts. A final batch can't be undone whatever a check finds, and a node that skips to a snapshot already trusts it more. Followers put nothing off, so somebody still sees a lying quorum's theft at once.

The price is that nothing is gained while the anchor is down, or proofs are held.
