# `deep-restart` failed on crowded cores

**Found by** a run of CI on a busy machine, with seed 413640299972084.

**How it showed.** The promises held, but 194,292 payments had not paid when the drain's 150 s were up.

**Cause.** The starved nodes refused 1.5 million posts of the burst as `overloaded`. After the burst the load sends such payments again at only 2,000 a second, and the chain was still taking them at that pace when the time ran out. So it is a missed time limit.

| That seed, on | Result |
|---|---|
| Four cores, or three | Passed |
| Two | 3,600 a second committed, so we stopped it |
| Two during the burst, and then four | The same slow tail, with 666,545 left. The promises held. |
| The same, with `retry_rate = 15_000` | Passed, with all 3.4 million settled |

**Not changed,** neither the nodes nor the scenario.
