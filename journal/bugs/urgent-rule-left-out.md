# An urgent change loses a rule that a distant change also sets

**Found by** a model that tested the real programs.

**How it showed.** With `max_outflow=0` enacted for next week, `max_outflow=0 block_interval=500ms --notice 0s` began with only the interval, and a claim was paid.

**Cause.** A proposal kept only what differed from the rules after every enactment, begun or not.

**Fix.** It also keeps a setting that a change with a later date sets. The ledger's rules begin in sequence, so such a setting of theirs is refused by name.

**What was not enough.** Keeping all that differs from the rules in force would let a `fee` begin in the log that no batch had made.

**Cost.** None.

**Test.** `TestAnUrgentChangeKeepsARuleThatADistantOneSets`.
