# Liars in the new set delay a carry by naming other orphans

**Found by** a model, by reading, in the [eleventh review](../eleventh-review-of-the-protocol.md).

**How it shows.** A hostile old set shows a tiny validator orphans of its own, and the quorum needs that validator. Twenty lying seats of the new set each insist on a higher orphan that was never made. In the simulator payments wait 102 s, against 18 s if the liars are silent, and a bound of 46 s.

**Cause.** The other voters fetch the demanded orphans in turns, highest first. Each turn takes 3 s of the carry's clock, which runs slower than real time while rounds fail.

**Fix.** While two or more demanded carries are lacked, a voter asks each demander for the next header or batch of its own carry, all at once. The download turns to whichever has come, oldest answer first. One valid batch lets a block move the tip, which settles every demand on another branch. Payments now wait 20.5 s, whether the liars' orphans were never made, have no body or are invalid. Turns by stake would not have helped, since the honest demand has the least.

**Test.** `TestLiarsThatNameOtherOrphansDoNotDelayACarry`.
