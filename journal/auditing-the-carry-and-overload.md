# Auditing the carry, the fallback, overload and summaries from outside

**Problem.** The audit counted revoked receipts without failing on them, accepted any 429, and had only honest nodes. Each of these promises has conditions, so a rule must work out from the record alone whether they held.

| Promise | Options | Chosen, and why |
|---|---|---|
| A receipt is not revoked | Fail when a payment that paid no longer does; or when its batch is not carried | The batch. The fallback usually makes the payment good, which would hide a carry that gave up wrongly. |
| The fallback's order | Judge every re-included payment; or only from the first that nothing else can have brought back | The second. Clients resend, and a node that missed a block still holds its payments. So the record now notes every post as it leaves. |
| Summaries | Run for over 70 minutes; shorten the period with a switch; hand an empty anchor an old log, signed with its key | The old log. It takes 2 s and needs no switch in the product. It tests only the anchor: no node starts from that summary. |
| Liars | One from the start; one after the last restore | After. No node holds a third of the stake, but a liar and a restored disk together can. |

**What it found.** Once its node had pruned, an archive answered `nonce_used` to a post of a payment that it held, in every run: posts did not consult the archive.

**Wrong guesses.**

- The first drill for the fallback stranded 2 blocks with nothing in them that only the fallback could bring back. It registered the newcomers as it cut them off, so for 2.5 s they still seemed live, a block took them in, and the chain stopped. Registering 3 s later strands 15.
- The first rule for overload allowed a 429 only with 256 payments waiting, and fired 12, 19 and 146 times in three runs. It had left out a documented limit: while a node's queue stands, it refuses senders that wait behind a gap, however few they are. A later run fired once more, since a node counts as congested for 10 s after its queue stood. Another fired once at a node that had just been cut off for 10 s: the rule ended a payment's wait when the chain had it, not when that node did. With all three mended, those records have no such violation, and a 429 from an idle node still fails.
- At 1,000 payments a second on 32 local nodes, 9,416 payments were still waiting at the end, behind the busiest wallet's nonce, which failed the run. That wallet is soon broke, so we blamed the ration of overdrafts, and at such rates others now pay it. That did not help: in the next run it had used 10,533 nonces after 467 s, with 36,897 waiting, and nodes still answered it 429 long after the surge. The audit resends every waiting payment each 5 s, to random nodes and not lowest first. [scattered-backlogs.md](scattered-backlogs.md) has the cause.
- The audit as it stood failed 6,477 times on one run, because the overview had gained a field `node` that met a field of the audit's own.

**The result.** With nodes of commit `f572073`, `audit/run` passed on seeds 12, 13 and 14, with 34 resets and 117,755 payments rolled back in all. 26 payments that had paid no longer did, all in blocks that the promises did not require to be carried: each run forces the fallback, and respends some nonces. An earlier run of the same seeds failed on 13, by the last of the mistakes in the rule for overload.

**The timetable for 32 machines** was first played on local processes, each with a small memory disk, and with routing rules for partitions. It restores a whole home with no `sync` and cuts that node's power 6 s later, which is what broke [the last run](audit-on-32-machines.md). A local power cut is only a kill, so that step means something only on the machines.

## Two changes to the load generator

| Change | Does it flatter a figure? |
|---|---|
| From 4,000 a second, larger posts go to fewer nodes | Not the waits: the clock still starts when a payment is due, nothing is held longer, and nodes are drawn anew every 4 ms. It does flatter CPU a payment, and the highest rate with it. Three clients at 200,000 a second make about 1,500 posts a second, fewer than at 3,000 a second, so the cost of each further payment has no cost of a request in it. Posted one by one, each would add up to the 52 µs of a single post at one node of 150, which is 0.35 µs a payment before the kernel's part. This is worked out, not measured. |
| Payments whose node is gone skip the cap on resends | Not by itself: their clocks run on, and the cluster gets more load, sooner. But the 7.15 s for a region that is cut off was measured with the cap. Some 15,000 to 30,000 stranded payments at 15,000 a second are 1 to 2 s of that, also worked out. So a gain over that figure is partly the client's. |
