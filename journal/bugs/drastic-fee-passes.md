# Any `opening_fee` passes without `--drastic`

**Found by** a model that tested the real programs.

**How it showed.** `fee=199` after 1, and an opening fee that nobody could pay, both began with no flag.

**Cause.** The check divided and rounded down, and never looked at `opening_fee` or `new_accounts`.

**Fix.** It compares both charges with a hundred times their old values, and checks the ration too.

**Cost.** None.

**Test.** `TestADrasticChangeOfRulesNeedsItsFlag`.
