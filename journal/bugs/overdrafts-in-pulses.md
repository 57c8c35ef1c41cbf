# Overdrafts in pulses passed their ration

**Found by** a model, which asked why [real nodes took 363 a second](overdrafts-per-batch.md) where the manual said about 256.

**How it showed.** That figure is a burst: four owners that each start with 512 add 102 a second to a run of 20 s. Eight simulated validators under a steady flood took 256 a second after the first 10 s. But with 3,000 every 5 s they took all, which is 600 a second.

**Cause.** The ration is shared among the owners that overdrew in the last 3 s. After a pause each took itself to be alone, and had the burst again.

**Fix.** An owner counts as using the ration until its stake's part would have covered its overdrafts, for up to a minute. The pulses then got 255 a second. The manual now states the burst, which we computed: 2 s of savings and a block's time, for up to 16 owners' worth.

**Cost.** For up to a minute after a flood, one sender's overdrafts go at its owner's share, and not at the whole ration.

**Test.** `TestOverdraftsKeepToTheirRationHoweverTheyAreTimed`.
