# The load's rivals came too late for a quick replay

**Found by** a developer, when `replay-rivals` failed in a whole run of CI. Every promise held, but only 62 rivals came before their payment was back, and the scenario demands 100.

**Cause.** The load looked for the replay's first batch every 200 ms, and sent a tenth of its rivals every 200 ms from then on. The replay takes about a second or less.

**Fix.** It sends a round at each of the replay's batches, or after 200 ms with none. The demand is unchanged, and rivals come sooner than before.

**Test.** That scenario. Four runs before the fix had 222 to 321 such rivals, four of `1d6938b0` had 199 to 303, and six after it had 275 to 384. The run with 62 was not reproduced, so a load that learns of batches late may still fall short.
