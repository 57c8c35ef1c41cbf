# Holders that return, and voters that guard

Testers showed that [the replay](replay.md) guarded less than the manual said. This page replaces what that one says of holes, of eight forks, and of voters that refuse nothing. Only the options marked *tried* were run.

## When a pause resumes

| Option | Verdict |
|---|---|
| When a peer offers an unread orphan | The ledger can't check an offer, so one liar could spend the allowance before the holder is back. |
| Lower `Next` to the hole | Settled orphans would be owed again, and nodes have deleted those. |
| Lower `Passed` to the hole | After the next silence nothing raises it, so a third return resumes nothing. |
| **When an instalment fills the first hole** (tried) | It needs no new field. `Window` says which holes this pause has yet to wait for. |

Each death of a holder spends 12 s of the allowance, which is what bounds a hostile old set. With the old allowance, the tester's script still lost its payment in one run of two, since the resumed pause ran out on a slow link. The bound of 35 s counts 16 s for the carry, of which a carry that finds no holder takes 4.5. Giving the pauses all the rest (tried) let a slow drip hold payments up for 49 s against a limit of 46, since 14 s went to instalments after the pause. So they get 8 s of it, and once the allowance is spent, new orphans are read only every ten batches. An allowance that grew back with time would let holders die without end, but a hostile old set could then hold payments up for all 70 minutes.

## How long an order waits behind a hole

| Option | Verdict |
|---|---|
| Five minutes, but no entry fails for the hole's money (tried) | It mends the tester's script. With holders away for six and seven minutes, each of three kinds of random story still lost an entry in over 10 of 100 seeds. |
| Only stops, revocations and the like wait longer | Plain transfers lose too. If A pays B, B pays A and A pays C, the last can take the money of the first. |
| **Until its last call** (tried) | None of the 300 stories lost an entry. An order lives for 20 minutes, so that is the cost. |

## What voters guard

A voter that guards what a proposer has not read fails an honest turn, and [a hostile old set can arrange that](bugs/late-orphans-hold-payments-up.md). So voters guard only orphans that the arrears show as read: those before `Next`, and not among the passed ones. A committed instalment needed a quorum to read them, and those voters serve them. A node remembers the mark when a later hole is passed.

They refuse all that a pool keeps out, and not only exact slots, or a liar could still end a payment with a stop, a conversion or a new controller. The pool's table may trail the ledger, so a hit is confirmed against the proposal's parent.

What is left: a voter that restarts guards only what it can fetch again. An orphan that first comes as a hole is not guarded until every hole is filled. A proposer that has yet to fetch a guarded orphan can lose one round.
