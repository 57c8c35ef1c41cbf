# Owners: one place for each sender

**Problem.** On 150 machines a burst of 200,000 a second for 10 s left the chain collapsed 75 s later, with 790,000 payments unpaid. A client with no stake could [halt it](halts.md). Each node admitted and spread payments while it saw 1/150 of a sender, so it guessed which were behind a gap. Wrong guesses shrank its window, refusals opened more gaps, and resends became copies that all had to carry. The same nodes held 140,000 a second when each sender posted to one node, which is how we knew.

**Chosen.** Each sender has an owner that orders its payments and spreads only what can commit. [docs/payments.md](../docs/payments.md) has the result. The old path is whole at `d42cbc8`.
