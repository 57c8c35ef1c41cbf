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

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

A block includes the anchor's registrations in sequence, by a count (the *cursor*) and a rolling hash, so any number fit in one block. A proposer includes as many as a quorum has read. After a failed round it counts as of the height's start, so that a slow reader can keep up in a flood.

Until half of a registration's last epoch is over, four rules hold it back:

- **The set that a block brings must have a live quorum,** of validators that can sign, have recent batches and have read the registration. Once a dead joiner's registration is anchored, no reset would come to rescue the chain. Later registrations wait too, unless they restore the quorum.
- **A running joiner gets no seat before it is free to sign,** for which the anchor must have [logged its start](../docs/starting.md#a-keys-first-start). Its stake would otherwise use up the margin for faults while the anchor is down. A joiner that has not been heard gets 5 to 10 s to link, and then counts as absent. Only proposers apply this rule.
- **A block that is still carrying adds no registration,** because progress is promised for the fork block's set.
- **The cursor moves at most once in 16 blocks,** or in an eighth of an epoch if that is less. Each move draws the proposers again, so a proposer that could move the cursor at will could pick its successors.

After that time the registration goes in even if its node is absent, since the anchor would otherwise force it in. If that leaves no quorum, the chain stops until the node starts, the anchor [rescues](../docs/suspension.md) it, or a later registration that restores the quorum falls overdue.

Voters refuse a block that breaks these rules. They also refuse a block that leaves out what a quorum has long read, but only in the first three rounds, because liars can make honest nodes disagree on what was read.

Validators that have left may stop once the new set has a fresh batch anchored, and no orphan that they hold is still owed. Until that batch is anchored, a validator backs no fresh batch while it lacks blocks' headers. Nor does it while it has only a loan, if over a third of the stake has moved since the carry's fork block.
