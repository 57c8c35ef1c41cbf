# One late orphan a round held payments up for ever

**Found by** a model in the simulator, while it tried to take back the 20 rounds that [a rival may cost](liars-rival-beats-the-fallback.md).

**How it showed.** A hostile old set's sender signed two payments for each nonce, and posted one of each. At every proposal the set showed an orphan with one more of the others. An honest new set then held payments up for all of 90 s, 17 s at a time. Every node could get every orphan, so handing them to the proposers would not have helped.

**Cause.** A voter forgot its refusals whenever an owed payment was settled, which costs the old set nothing.

**Fix.** Forgetting a refusal takes a second of the time that the old fork had to make orphans in, unless owed payments fill batches or come 20,000 at once. The same attack now costs 31 s, within the bound of 46 s.

**Cost.** Once that time is used up, and while no holder keeps up, a voter refuses 20 batches in all where it refused 20 in a row.

**The refusals still added up.** Each voter had its own 20, so the set could aim at one needed voter after another: 103 s with five. The prevotes show every node when a batch fails for want of less than a third, so all now count those together. After six, a voter that would refuse waits for the others' prevotes. It backs the batch once those who read the orphans and have not backed it are a third or less. An honest third that reads the orphans never backs a rival, so its promise of 20 is whole. The attack now costs 17 s. Aimed at one third after another, with all seven up, it costs 41 s, which is within the bound.

**The limit.** Liars that say they read the orphans, and back nothing, give each needed voter the view of a member of an honest third: 98 s. Signed objections could be counted together, but liars and one honest holder could then use up the 20 of a third that has yet to refuse any.

**What lost.** [Counting refusals among all validators' holds](../alternatives/refusals-count-as-holds.patch) brought the first attack down to 14 s. But a liar can use those up by its word, and its first rival would then win. Any count that voters share has that fault, since none can check why another refused. Guarding a payment only once the proposers have had time to read it was not built: the old set has too many ways to keep an orphan from them.

**Test.** `TestOneOrphanARoundCannotHoldPaymentsUpForEver`. `TestNeededVotersRefusalsDoNotAddUp`. Voters refuse nothing in [the replay](../replay.md), so liars' company no longer counts: `TestLiarsThatSayTheyReadTheOrphansHoldNoPaymentsUp`.

**Refusals with evidence** were weighed later, and not built. A voter could show proposers the two signed payments for one nonce, and they could leave that sender out. That would pass the test, whose old set has one sender. One with a new sender for each round would lose nothing, since the evidence comes only after the round has failed.
