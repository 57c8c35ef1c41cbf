# An overruled `max_validators=1` takes hold after an outage

**Found by** a model that tested the real programs.

**How it showed.** Enact `max_validators=1`, and then its repair with an earlier date. Stop the anchor until both dates have passed. On a slow disk, one validator then made final blocks alone. An overruled `epoch=24h` took hold in the same way.

**Cause.** The leader began due changes oldest first, and acted on each before it began the next.

**Fix.** It begins every due change, newest first, before it acts on any rule. A change also waits while its repair is unsaved or held up.

**What was not enough.** Reversing the order alone leaves two cases. Changes that also set a rule of the ledger must begin oldest first. And validators that come back may have saved the mistake but not its repair.

**Cost.** A change waits for as long as its repair does, with any other rules that it sets. A still newer change ends that wait.

**Test.** `TestAnOverruledValueNeverTakesHold`.
