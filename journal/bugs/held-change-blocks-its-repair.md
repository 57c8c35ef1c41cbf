# A held change of seats and fee blocks its own repair

**Found by** a model that tried to break the fixes on the real programs.

**How it showed.** `max_validators=6 fee=5` waited for absent validators. Its repair, and every later fee, waited behind it.

**Cause.** The mistake was judged by its own value, though that was overruled.

**Fix.** A change is judged by the rules after its repairs.

**Cost.** None.

**Test.** `TestAMistakeBesideAFeeIsJudgedWithItsRepair`.
