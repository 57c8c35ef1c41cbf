# Lost signing records halted the chain for two or three epochs

**Found by** reviews of the protocol, and shown on real processes by a tester. All were models.

**How it showed.** Two of four validators restarted without `signer/`. The next payment took 63 s with 30 s epochs, which is over 20 minutes at a launch's default.

**Cause.** Nodes waited a quarter of an epoch before they asked. The renewal was then a registration of the zero key, which had to fall overdue.

**Fix.** A `renewal` entry raises the fork at once, with the fork block that a missed deadline would give for the overdue registrations. Nodes ask after 15 s. A waiting registration no longer blocks it, so the anchor wants a third both of the fork block's set and of the coming one, and renews no fork in its first 15 s. Without those two rules a hostile set that is being replaced could reset the chain without end.

A fork's age now counts from the entry that opened it. It used to count from the published deadline, so after an outage of the anchor of over 70 minutes the orphans had expired before the fallback ran.

**Cost.** A new kind of entry for every reader of the log. A halt that would have ended by itself between 15 s and a deadline now costs a reset, whose carry keeps the receipts.

**Later.** Once [a reboot put a record in doubt](known-4-restored-homes-commit-twice.md), 15 s were too long. Nodes now ask after a second when those who sit out are needed, a fork may be renewed after a second, and a request lapses after five.

A liar that votes and never answers firmly still keeps a node recovering while the chain runs (seed 1363). No answer of the rest can free it, since that liar looks just like an honest witness of its lost votes. But it breaks no promise now. The node answers clients once the anchor has moved on, and if the liar stops voting, or votes nil, a renewal follows. The simulator no longer forces a reset for it. `TestALiarThatNeverAnswersHoldsUpNeitherBlocksNorClients` has all three. In a large set a third of the turns take long to fail, so a liar that votes nil gets [up to the old 53 s](nil-voters-put-off-a-renewal.md).

**Tests.** `TestAHaltFromLostRecordsIsShortHoweverLongAnEpochIs`, `TestARenewalHurriesNoRegistrationAndUndoesNone`, `TestAComingSetGetsNoRenewalAloneAndALeavingOneFew`, `TestAForkDatesFromItsOpeningAndNotFromTheDeadline`. The tests that looked for a needless renewal among the registrations now look at the fork.
