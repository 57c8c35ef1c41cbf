# Liars in the new set delay a carry by naming other orphans

**Found by** a model, by reading, in the [eleventh review](../eleventh-review-of-the-protocol.md). **Open.**

**How it shows.** A hostile old set shows a tiny validator orphans of its own, and the quorum needs that validator. Twenty lying seats of the new set each insist on a higher orphan that was never made. In the simulator payments wait 102 s, against 18 s if the liars are silent, and a bound of 46 s.

**Cause.** The other voters fetch the demanded orphans in turns, highest first. Each turn takes 3 s of the carry's clock, which runs slower than real time while rounds fail.

**No fix was tried.** It costs only time, and takes liars in both sets. Turns by stake would not help, since the honest demand has the least.

**Test.** `TestOpenLiarsThatNameOtherOrphansDelayACarry` is expected to fail, and its control must pass.
