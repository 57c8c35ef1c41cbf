# An aged chain had never been upgraded

**Found by** a tester, a model, as a gap in the tests. It was no bug.

**What was run.** The programs of `d42cbc8`, and then of `bc27dc4`, each ran 8,600 blocks. The log was signed again three hours earlier, so that the old anchor made a summary. All were killed, and this release started on their homes, with one new follower. A payment and a registration became final, the summary ended at the same entry, and every entry could be read. The anchor was then restored from a backup made before the upgrade, with the same result. Each was run once.

**Tests.** The run takes a minute and needs the old programs, so it is not kept. `TestHomesOfTheThirdReleaseGoOnAsTheSameChain` opens young homes of `bc27dc4`, and `TestALogWithNoRosterGivesTheReleasedSummary` holds a summary's bytes.
