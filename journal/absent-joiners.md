# When a registration enters a block

**Problem.** A large stake registered for a node that was not running stopped all blocks as soon as a proposer included it, up to two epochs before its deadline. The rule that carry blocks add no registrations was kept only by proposers, so one faulty proposer stopped a carry for 5 minutes the same way.

Proposers and voters now share one rule, in `replica/registrations`, and each applies it to its own view of who is live.

- **A refusal to include has no limit in rounds; a refusal to omit ends after round 2.** When views differ, leaving the cursor where it is must be the block that everyone can vote for in the end. The deadline overrides both.
- **Only the set at the block's cursor is judged,** since no other signs anything. A join for an absent node followed by its own leave goes in at once.
- **The longest safe prefix is found by bisection.** Building a set takes time in proportion to all registrations, so trying each of a flood of 5,000 is too slow. Safety is not monotonic in the cursor, so the search can stop short of the longest prefix, but what it returns has been checked.
- **A node that sees no live quorum even now asks only that the live share not fall.** Otherwise one with few links would refuse every change of stake.
- **The cursor rests for 16 blocks,** because it seeds the draw of proposers. When a deadline waives the rest, a block must take all the due registrations together, or a proposer could buy a new draw with each.

The rest made `TestSyncWhileTheSetChangesAtEveryBlock` impossible with its epoch of a minute, so it now runs with 15 s, where the rest is one block.

What is left: faulty validators can seem live until the joiner is included, and then fall silent. No rule on presence can tell.
