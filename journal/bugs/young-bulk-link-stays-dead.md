# A member's young link for long messages stayed dead

**Found by** a developer, when `TestLinksThatFallSilentAreReplaced` failed once under the race detector on a loaded machine.

**How it showed.** Heartbeats flowed again after a silent cut, but no long command reached the member.

**Cause.** Echoes go only by the small lane. A link ignores doubts for its first 2 s. If the bulk lane's was that young when the small one was replaced, the echoes came back, and nothing doubted it again. My first guess was a failed redial. Three tests of that passed on the old code, since a queued doubt brings one more try.

**Fix.** The bulk lane's link is replaced whenever the small lane's is.

**Test.** `TestAYoungBulkLinkIsReplacedWithTheSmallOne` failed 10 of 10 times before, and none of 10 after. That the first failure had this cause is likely, and not shown.
