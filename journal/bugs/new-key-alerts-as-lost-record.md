# A new key raised the alert for a lost signing record

**Found by** a tester, a model that had not written the code, as a lead.

**How it showed.** On real processes, a founder that waited for its launch had `kestrel_recovering` at 1, which raised `KestrelSigningRecordLost`.

**Cause.** Nothing vouches for a new record until the anchor has logged its first start, and the anchor logs nothing before the launch.

**Fix.** The rule is silent until the node knows of an anchored block. A validator that stays out before then still raises `KestrelNotVoting`.

**Cost.** None.

**Test.** `deploy/alerts_test.yml`.
