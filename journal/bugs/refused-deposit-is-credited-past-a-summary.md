# A refused deposit was credited after a gap, a downgrade, or a change of leader

**Found by** a tester, a model, from reading. Our tests then showed all four cases.

| How it showed | Cause | Fix |
|---|---|---|
| A restore left a gap, and a late copy was credited | Summaries kept credits, and no refusals | A summary keeps the newest 65,536 refusals. After a gap that hid more, what may be among them gets `deposit_too_old`. |
| The same, though the gap had been refilled | A refill added no rows to the table of deposits | It adds them, also at each start. |
| A member that had gone back to `babb51e` forgot refusals at its next upgrade | Its `start` made it skip the log before its summary, unless a credit was forgotten | It also reads the whole log if that summary shows a refusal. |
| A refusal was called final, and a member of `babb51e` then led | That release heeds no refusal | The answer is `not_ready` until every member was last heard on this release. The group's state keeps that list, so a member that is merely down holds nothing up. |

**Not chosen.** A new version of the protocol would also stop a member that is taken back to `babb51e` *after* a refusal. It would shut out chains on version 5, and until its switch it would guard nothing. So that downgrade brings the old bug back, as it does any other, and a summary that such a member signs lists no refusal. A gap before that summary bars only deposits that are dated in it.

**Cost.** A summary grows by 25 bytes a refusal, up to 1.6 MB. Earlier releases ignore the new field. A start reads any refill twice.

**Tests.** `TestARefusalOutlastsTheSummaryOfItsEntry`, `TestAGapThatHidesMoreRefusalsThanASummaryKeepsCreditsNone` and `TestNoRefusalIsFinalWhileAMemberMayRunTheLastRelease`.
