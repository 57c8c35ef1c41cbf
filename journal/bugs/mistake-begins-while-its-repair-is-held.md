# A mistake began while a third change held its repair up

**Found by** a tester, a model, from reading. Our test then showed it.

**How it showed.** A change set a wrong `epoch` and `fee`. Another change of the ledger's rules followed, and then the repair. That waited behind the second change, for its date or its seats, and the overruled values were in force meanwhile.

**Cause.** A mistake began by itself. We had guarded two of the rules' readers, and not the rules.

**Fix.** A change begins in one step with its repairs, and with all that those wait behind. A repair counts by its own notice, which an enactment now keeps. That also ends [the case of a leader that fails between the two](overruled-seats-beside-a-fee-take-hold.md).

**Cost.** The sound settings of a mistaken change wait with it, unless they are proposed again. A summary has one more field, which earlier releases ignore.

**Test.** `TestAMistakeWaitsForARepairThatAThirdChangeHoldsUp`.
