# After an upgrade, an overruled fee was charged, and nodes differed on the rules

**Found by** a tester, a model, on the real programs. It wrote two scripts: this one, and `old-summary-splits-nodes-on-rules`. They paid on protocol 7, so they went with that wallet, and are in release `3a79a525`.

**How it showed.** On `babb51e`, a mistaken fee of 50 was repaired, behind a distant change, and a summary then covered all three. After the upgrade the anchor began the mistake, while nodes told wallets that it could never apply. A node that started from that summary also listed other past changes than one with the entries, so a wallet with one of each could pay no payroll.

**Cause.** This release works out two things from the times of entries: when a repair's own notice ended, and which repair began with a mistake. That release's summaries keep neither, nor those times.

**Fix.** A reader of such a summary takes the earliest end of the notice that the other changes' dates allow. So no repair that came in time is missed. And the list for wallets heeds only repairs that were enacted under protocol 7, which every node sees alike.

**Not chosen.** The anchor could read the exact time from its files, but not across a gap, and nodes can't. The latest possible time would still let some overruled values begin.

**Cost.** A wallet counts a mistake that was repaired before protocol 7 as a fee that may come, as with `babb51e`. And by such a summary, a value can wait for a repair whose notice truly ended after its date. That takes a distant change between the two, and a repair that was enacted long after that one.

**Tests.** `TestAMistakeWaitsForItsRepairAfterASummaryOfTheReleaseBefore` and `TestASummaryOfTheReleaseBeforeGivesWalletsTheSameChanges`. Both failed before. The second also passed with 4,000 seeds.
