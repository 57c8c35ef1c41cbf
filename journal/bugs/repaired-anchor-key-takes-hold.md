# After an outage the anchor hands over to an overruled key

**Found by** a model that tested the real programs.

**How it showed.** Enact a new `anchor_key`, overrule it, and stop the anchor until both dates have passed. It handed over, and so retired the true key for good.

**Cause.** As in [repaired-seats-take-hold](repaired-seats-take-hold.md): the hand-over came between the two beginnings.

**Fix.** The same.

**Cost.** The same.

**Test.** `TestAnOverruledValueNeverTakesHold` covers the order, by `max_validators`. The script that showed this case passes.
